# A `RUNPATH` led to a colleague's library
- **Found by:** an independent model tester, at 9f12bb3f (`k9_colleagues_library_runs_through_a_runpath`).
- **How it showed:** Another account's library ran as the caller, and the job gave 0 for 56 with no error.
- **Cause:** The test of owners knew the caller's search paths, but not those that a library carries within it.
- **Fix:** Before a worker loads a compiled module or a ctypes library, or starts a command, it tests each folder of that file's `RPATH` and `RUNPATH`, and each library found there, and so on down. The node sits out if one fails. Local nodes skip it.
- **Not refused:** A folder that is missing. Wheels often name their builder's `/tmp`, and refusing those would refuse sound programs. So a stranger who makes that folder between the test and the load still gets in. So does one whose folder compiled code or cffi opens by itself, or a program that another program starts by a name of its own.
- **Cost:** Two sections of each library are read once in each worker.
- **Test:** `tests/sharing/test_strangers.py::test_nor_a_library_that_was_linked_by_its_folder`
