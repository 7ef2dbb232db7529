# Two threads corrupted the file behind `sys.stdout`

Found by an independent model tester, after the first fixes to output. With a tee or an earlier `csv.writer`, rows were lost and bytes of the heap landed in the file. Under `python -u`, rows cut into each other.

**Cause.** Python's text files are not safe in threads while they gather writes, and only Python's own streams took turns. The script also skipped its turn while treefold's thread had a line open.

**Fix.** The text files behind a standard stream are made to write through, so they gather nothing. A user's stream takes turns too, and open lines are kept by thread.

**Test.** `test_the_scripts_rows_and_the_items_stay_whole`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** Each write goes to the file's buffer by itself.
