# A live value that used treefold.output could not be rebuilt
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `InputChanged`, naming `.treefold-output-...`.
- **Cause:** The tracer took the staging folder for an input.
- **Fix:** It is passed over.
- **Cost:** None.
- **Test:** `tests/faults/test_rewritten_files.py::test_a_build_may_use_output`
