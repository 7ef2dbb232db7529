# A thread's call got later calls' files back

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. Sums of 6, 6 and 9 for 3, 6 and 9.

- **Cause.** All threads' calls had the number 0, and a listing did not count the run's own files.
- **Fix.** A digest of the call stands for its number, and listings count all names.
- **Cost.** None.
- **Test.** `test_a_threads_call_gets_back_only_its_own_files`.
