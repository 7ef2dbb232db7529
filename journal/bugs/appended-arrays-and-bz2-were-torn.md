# Appended arrays and bz2 streams were torn

Found by an independent model tester, after the first fixes to output. `np.save` and `tofile` into a shared file mixed workers' records, and so did `to_csv` into a `.bz2`. Under `ulimit -v`, 500 appended files raised `MemoryError`.

**Cause.** We had only enlarged Python's buffer, to 64 MiB of address space each. numpy flushes that and writes to the descriptor. `bz2` had kept the plain `open`.

**Fix.** `_python/appended_files` has a buffer that grows. While `tofile` is calling, it does not flush, and gives out the descriptor of a nameless file that it then reads back. A lock among writers would let a paused worker stop the others.
It replaces a hook that held its file weakly, and so could not write a file that the collector was closing.

**Test.** `test_an_array_goes_out_at_once_in_one_write_with_its_header`, `test_and_a_stream_of_bz2`, `test_many_appended_files_take_little_address_space`, `test_an_appended_file_acts_as_pythons_own`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** Each binary write runs Python code. An appended array passes through `$TMPDIR`, which needs room for it.
