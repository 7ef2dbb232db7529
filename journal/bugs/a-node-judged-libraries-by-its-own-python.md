# A checkpoint started afresh if the node had another Python than its caller

**Found by** CI, in `test_a_checkpoint_goes_by_the_libraries_of_the_callers_python`: "this job differs from what is saved in $CI". No release had it.

**Cause.** Which variables a shared library names depends on whether it is installed, and each process judged that by its own `sys.prefix`. The worker took a library of its conda environment for an installed one. At the restart the node took it for the user's own, in which any part of a text counts, such as `CI`. Load played no part.

**Fix.** A Python tells the node its prefixes, as it does its path, and the node judges by those.

**Not chosen.** To tell any Python's prefix by its files. A user's own library in `/usr/local/lib` would then get the looser rule wherever some Python lies there.

**Cost.** None.

**Test.** `test_a_checkpoint_resumes_with_a_shared_library_of_the_callers_environment` in `tests/sharing/test_own_pythons.py`.
