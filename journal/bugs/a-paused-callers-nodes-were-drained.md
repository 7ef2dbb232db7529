# A paused caller's nodes were drained

Found by an independent model tester at 90993cce.

After a pause of 90 s, all 48 finished items ran again. After one of 35 to 60 s on a full partition the job hung: the drained nodes waited for successors that were queued behind them.

**Cause.** A silent caller's results did not keep a node, on purpose, although the manual promises them a day.

**Fix.** They keep it, until the nodes forget the caller or the job is cancelled.

**Cost.** A closed laptop keeps every node that has its results for up to a day, or until their time limit. Gathering them on one node was not tried.

**Test.** `test_a_silent_callers_results_keep_their_node_until_the_job_is_cancelled`.
