# Waiting for the end of the script's line stalled jobs

**Found by** an independent model tester, at d15d7a2e. It came with [an earlier fix](workers-rows-cut-into-the-scripts.md).

**How it showed.** A thread's dots, or an idle thread's finished bar, held a 2 s job for 100 s. An `imap` whose body logged in the middle of a line took 307 s for 4 s. A line that took over 100 s was still cut.

**Cause.** treefold's thread waited for any thread's open line, and held a log handler's lock meanwhile.

**Fix.** It waits for none. Workers' text is put by, and the thread that ends the line writes it. That covers whatever a handler writes, so loguru and rich too.
Only a thread with a job under way may take long over a line: a loop's items would not wait for another thread. Its line has no limit while nothing can depend on the job's end.
Streams of one file, as under `2>&1`, now share their turns, and a `StreamHandler`'s own file has them too. We found that rows were torn in both.

**Not chosen.** To hold back the script's half line would hide its dots and prompts. To end a job before its rows are written would hide a full disk.

**Cost** (not measured). Another thread's line is cut after 0.25 s, and one beside a job with a callback or `out=` after 5 s. Both had 100 s.
A script that prints while it holds its own tee's lock can still wait 3 s, but only once.

**Still open.** Where the script may be waiting for the job, one of the two has to give way: `tests/known_bugs/output/line_left_open_beside_a_watched_job_is_cut.py`.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_nor_for_another_threads`, `test_nor_for_a_script_that_learns_of_its_end_from_a_watcher`, `test_a_record_waits_for_the_scripts_line_without_its_handlers_lock`, `test_a_record_that_waited_and_cannot_be_written_fails_its_job`.
