# Short races in the tests of answers, reports, values and ranks

**Problem.** CI kept failing on a few tests, each time on others. This covers `tests/answers`, `report`, `values`, `ranks`, and the files beside them, but for the soak, the test bed and the bytes on the wire.

| Test | Failed | Cause | Change |
|---|---|---|---|
| A long item begins early once its cost is known | 2 of 2 with one node's first answer held for 1.6 s; then 0 of 2 | The job was dealt without that node, which later took a short run of items with the last among them. | The file has the [long patience](steady-tests.md#a-long-patience). |
| Nodes stripe a formula | 1 of the same 2; then 0 of 2 | One node mapped every item, so nothing was striped. | So has `tests/values`, but for its test that kills a node. So have the tests of the contract, the demo and the manual, which stage no silence. |
| Ctrl-C in the loop of `imap` cancels the rest | 3 of 3 with the test's thread held for 0.2 s; then 0 of 20 | A timer of 0.1 s could fire before the loop was waiting, and then nothing was cancelled. | The signal comes once the loop's thread is inside the generator. |

None of the three failed under random sleeps. Each was found by reading, or by delaying one chosen step.

## What found nothing

| Condition | Tests |
|---|---|
| Random sleeps around system calls, and writes of files aligned in time | All, once. The reports, ranks, `imap`, `persist`, and the benchmarks and examples with faults ran three times or more. |
| Workers' first tasks held for up to 0.45 s, in a random order of tests | All of `tests/answers`, `report` and `ranks` |
| A collection every 20 to 200 allocations | Most of `tests/answers`, and its part for Python 3.15 on that |
| A default cluster of 32 workers | The manual's examples but for the recipes, and the scripts that log or set up a library, four times each |
| A node paused for 2 s as a call begins | 150 tests, with either end of the cluster paused |
| One worker in the place of every cluster | Most of `tests/answers` and `report`. Tests that wait for a second worker hung, as they should. |

## Wrong guesses

| Guess | What it was |
|---|---|
| A captured global's test counts 36 bytes of items after certain other tests. | The preloaded library that adds the sleeps. Each node asks the caller about its build. |
| The tracer hung in a trial of `op`. | That test takes 20 s on a quiet machine, and had been given 60 s on a crowded one. |
| The tests of known costs and of gradients in one pass fail when repeated. | They do, since treefold remembers the first run. With a new cluster each time, the first passed 36 of 36. |
| The benchmark of fake nodes varies with the driver's processor time. | It ended rightly in 40 runs at 0.3 to 4 times that time. |
