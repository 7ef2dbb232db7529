# A refilled buffer's transpose arrived untransposed

- **Found by:** an independent model tester, at b040fc4 (`refilled_buffer_loses_its_transpose`).
- **How it showed:** `fn` got the image twice, for 256 KiB or more.
- **Cause:** The key under which a drawn array was saved had no strides.
- **Fix:** The key has them.
- **Cost:** None known.
- **Test:** `tests/answers/test_forms.py::test_an_array_keeps_its_form`
