# Sick nodes used up retries before the first success

Found by an independent model tester, at d15d7a2e. One node of two lacked a mount, and three of four items failed once on the other. The job failed within 2 s, while sound attempts were running.

With no success yet, every node counted as failing, and only a job with `on_error` waited for proof.

Until a first success, a verdict now waits for running items, and for a try on each node that has failed in fewer than three waves. It waits ten minutes at most, since an item may spin.

**What failed.** To wait only for running items, or for every item's retries. With two sick nodes those all went to the one that had failed only at retries.

**Cost.** The error of an item among a job's first can come an item's time later, and a probe's.

Test: `test_sick_nodes_do_not_use_up_the_retries_before_the_first_success`.
