# A result was taken for a file's memory map

- **Found by:** an independent model tester, at b040fc4 (`result_is_taken_for_a_files_memory_map`).
- **How it showed:** A second job that edited a result's rows in place raised `ImpureFunction`.
- **Cause:** Any writable `mmap` counted as a file's, and large results lie in an anonymous one.
- **Fix:** The kernel's list of mappings says whether one is shared and has a file.
- **Cost:** None known.
- **Test:** `tests/answers/test_forms.py::test_a_value_is_the_callers_own`
