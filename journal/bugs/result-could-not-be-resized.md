# A result's arrays could not be resized (open for large ones)
- **Found by:** an independent model tester (`result_cannot_be_resized`).
- **How it showed:** `trace.resize(1024, refcheck=False)` raised `ValueError`, and worked on the serial call's result.
- **Cause:** the arrays were views of the buffer that the result arrived in.
- **Fix:** a result of up to 32 MiB is copied as it is decoded. A larger one is not, since a copy would double the caller's memory and fill pages of zeros that take none. The same holds for a stage's value, and for one that is read from a checkpoint.
- **Cost:** that copy.
- **Test:** `tests/usercode/test_small_arrays.py::test_a_results_arrays_can_be_resized`, `tests/checkpoints/test_evidence.py::test_the_arrays_of_a_result_can_be_resized_whether_or_not_it_is_resumed`
