# An array appended to a dropped file was lost

Found by an independent model tester at 176c70dd. `array.tofile(open(path, "ab"))` wrote nothing. 90993cce did not have it.

**Cause.** The file closes within the call of `tofile`, where a flush was taken for numpy's and skipped.

**Fix.** A close always flushes.

**Test.** `test_and_an_array_whose_file_is_dropped`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** None.
