# Sliding windows of a column summed to other bits

- **Found by:** an independent model tester, at b040fc4 (`sliding_windows_of_a_column_sum_to_other_bits`).
- **How it showed:** 233 of 471 means differed from the serial ones.
- **Cause:** A view with wide gaps is gathered, and equal strides became unequal, so numpy chose another order of loops.
- **Fix:** Axes that overlap or adjoin keep the ratio of their strides. An axis of length 1 keeps its stride.
- **Cost:** None known. Such windows now take less room.
- **Test:** `tests/answers/test_forms.py::test_an_array_keeps_its_form`
