# A closed folder was empty to compiled code

Found by an independent model tester, at 90993cce.

A folder was closed to the node's account alone. C's `access` and a fork gave 8 for 800, with no error.

**Cause.** A worker was traced only in a copy of the working folder, and not where only its rights differed.

**Fix.** It is traced there too, and each path that it may not use is checked with the caller. Where `ptrace` is forbidden, the bug remains.

**Cost.** On such clusters every call that names a file stops for the tracer, which was not measured, and setuid programs gain no rights.

**Test.** `test_a_folder_that_is_closed_to_the_node_is_not_taken_for_an_empty_one`.
