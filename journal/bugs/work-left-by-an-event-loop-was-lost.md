# Work that an event loop left to a pool was lost

Found by an independent model tester at 176c70dd. `run_in_executor` saved none of 8 files, and the job succeeded.

**Cause.** The pool's future seemed to be a library's own.

**Fix.** A task waits for those that its `run_in_executor` makes too.

**Test.** `test_also_through_an_event_loop`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** As for `submit`: such work must end within 20 s.
