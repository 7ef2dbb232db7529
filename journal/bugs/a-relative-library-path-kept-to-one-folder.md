# A relative library path kept to one folder

Found by the project's own review.

With `LD_LIBRARY_PATH=lib`, a program that `fn` ran in `case/` loaded the build beside the script: 28 for 56.

**Cause.** Workers start in the node's folder, so their entries are made whole, and programs inherited those.

**Fix.** Each job gives programs the caller's own spelling back, after the test of owners.

**Refused.** A call fails by name if a worker loads another library than the caller now would. The worker's own loader keeps the folder of the caller's first call. glibc reads the variable once, and a relative entry would then lead into the node's folder, which may be anyone's.

**Cost.** None.

**Test.** `test_a_relative_entry_of_the_library_path_follows_a_programs_folder`.
