# A silent node's unfinished file was only warned of

**Found by** the developers, who had noted it in the manual.

**How it showed.** A call succeeded while a node that had been silent for 30 s held an unfinished gzip file.

**Cause.** The wait ran out into a warning.

**Fix.** The call says what it waits for, and goes on waiting. At its `timeout` it raises.

**Cost** (not measured). With no `timeout`, a node that never answers holds the call for ever.

**Test.** `tests/usercode/test_files_left_open.py`: `test_a_node_that_is_paused_over_the_jobs_end_has_lost_nothing`.
