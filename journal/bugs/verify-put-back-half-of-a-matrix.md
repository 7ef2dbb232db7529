# `verify=` put back half of a matrix

Found by an independent model tester, at d15d7a2e. 90993cce has it too.

`fn` summed a sparse matrix that was listed in `scratch=`, since scipy merges duplicates in place. After a call with `verify=1` the caller's own matrix summed to 4,452 for 6,000.

**Cause.** Of a library's object only the arrays were put back. The matrix kept its shorter views, and its flag that the indices are tidy.

**Fix.** An object's arrays are put back only if nothing else in its pickle has changed. Otherwise it stays as `fn` left it, as after a loop.
To put its fields back too would have served scipy, but not a library that keeps them in compiled code.

**Cost.** Three pickles of each such object in `scratch=`, without their arrays.

**Test.** `test_a_matrix_that_a_read_has_tidied_is_not_put_back_by_half`, in `tests/usercode/test_verify_leaves_the_caller.py`.
