# The last clocks in the tests

**Problem.** Six tests had failed once, or under load, and were [left as they were](short-races-faults.md#left-as-it-is).

**Method.** We injected a delay where reading suggested a race, and ran the old and the new test with it. No cause was the product's.

| Test | What breaks it | Change |
|---|---|---|
| An outage on every node is waited out | The item that begins it is the last one left. Its retries then alternate with probes, whose marks go to a private folder, so 15 failures take 14 rounds. With 4 s for each failure, the job rightly gave up after its minute. | The outage also ends after 30 s. It usually lasts 4 to 14. |
| A long item begins early | The first call's short items take 0.3 s. The last is then not long, and rightly begins after eight on its worker. | It lasts at least half as long as it had to wait. |
| A wait is no cost | One item is stalled for a second. | Some node's items must all cost under 1 s, and each node's costs and wait must fit in the call. The stream is held until each has reported a second's wait. |
| The same | The first call's items take over 2 s in all, so the second is dealt by their times, and a stalled item goes first. | It gives even costs. |
| A waiting job times out; a timeout while a resuming call waits for a node | The checkpoint's folder takes over 1 s to open, so the error names that. | See below |
| A timeout counts each item once, covers the check, or ends the last step; nothing is left behind by one | By reading: the job has not got so far within 5, 8 or 12 s. | See below |

Planted bugs still fail the count, the wait, the long item and the plain outage. With no patience for an outage the case with `on_error` passes, in under its 30 s, so it does not test that rule.

## A timeout that waits for an event

| Option | Why not |
|---|---|
| A longer timeout | The race stays, and every run pays. |
| Try again with a longer one | It is a retry. |
| Fail the job with `JobTimeout` by hand | It skips the deadline, and the code that words the error. |
| **Add a million seconds, and take them off at the event** (`tests/deadlines.py`) | Chosen. On a quick machine the job times out just when it did. |

## Wrong guesses

- *A stalled node or worker delays the long item.* With either stopped for up to 2.5 s, it was still the first on its worker.
- *The checkpoint's test saw no probe because its bad item ran early.* That item stayed last in some 70 runs, with a stalled caller, slow items and remembered costs.
- *An earlier test had left something in its worker that forbids a probe.* It passed after each of 21 others. So that one failure of `test_nor_once_a_checkpoint_has_saved_its_item` is still unexplained, and the test is unchanged.

## Left as it is

The job that warms a stage of the fault tests is of the same kind as the job under test. On a loaded machine its times are remembered, and could make the shares uneven. In four such runs they did not.

About 1,300 tests of faults, nodes, sharing, the wire, ranks and reports then ran, 5 to 13 at once on four cores, while a script stopped their processes for 50 to 300 ms. Three failed, each when processes were starved:

- a node's drain did not begin within 60 s;
- a repeat's eight failures outlasted the minute of an outage, since each new worker took 10 s;
- Ray's longest test, of the few of launchers that ran, passed its 300 s.

## A machine that pins OpenBLAS's kernel

`test_a_newer_node_computes_as_the_jobs_older_kind_by_itself` hung on every run of a machine whose environment sets `OPENBLAS_CORETYPE`. We first suspected a race, and looked for it in vain.
A node rightly refuses to override that variable, so it sat out, and the test's items waited for it. Four tests had given their older node another kernel.
Where the kernel is pinned they now leave it alone, and that node differs in numpy's instructions. On other machines they are unchanged.
