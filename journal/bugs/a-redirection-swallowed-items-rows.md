# A redirection swallowed items' rows

Found by an independent model tester, after the first fixes to output. An `imap`'s body silenced a library with `redirect_stdout`, and nearly all of the items' rows went with it.

**Cause.** `sys.stdout` was looked up as each row came.

**Fix.** A job keeps the streams of its start (`_report/streams`).

**Test.** `test_rows_go_where_they_went_when_the_call_began`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** A redirection that begins after `submit` no longer gets that job's prints.
