# Short races in the tests of users' code

**Problem.** CI refused a landing because two workers met at an HDF5 lock. Earlier hunts paused processes for seconds, and missed races of milliseconds.

**Method.** `tests/usercode` ran on five cores, 12 to 16 tests at once, under four kinds of disturbance:

- random sleeps around system calls, with writes to files aligned to a common tick;
- a random order, with frequent collections;
- one node's answer about the caller's folder held back for 1.6 s;
- a third of the workers held for 1.5 s as they start.

| Test | Failed | Cause | Change |
|---|---|---|---|
| A thread that asks the caller as its task ends | 4 of 8, with sleeps | **A bug.** A task allowed questions before its job was the worker's current one. A daemon thread of the last call then asked for the old job, and the node counted a crash against the new call's item. | A worker asks only for its task's job. Then 0 of 12 failed, and a new test asks at exactly that point. |
| Eight of striping, and of nodes' kinds | Each time, with the late answer | **The product's.** A first job waited one second for each node's answer, however busy the caller was. It was then dealt without the late node, and could settle on another kind. | The wait allows for the caller's lag, as its other questions do. All pass with the late answer. |
| PyTables opens a store for updating | 6 of 32, aligned | One worker met the other's lock, and HDF5's error came before the refusal. | One worker imports it, and so for h5py. |
| An outage on every node is waited out | 4 of 40, with late workers | The item that begins the outage could run first. A job in which nothing has succeeded rightly fails soon. | That item waits for a success. Then 0 of 48 failed. |
| A copy of the error has none of the inputs | Once, in a random order | Dask's import makes tblib pickle tracebacks. | The test removes that reducer. |
| A program that opens its file late | Once, with sleeps | The worker tells of one refusal twice, in two texts, and either may come first. | The test takes either, and now requires the path. |
| Three, found by reading | | A second worker's own file could still be there after the first one's refusal. A process could end as its files were listed. A port could be taken between a probe and its node. | One worker; an ended process is passed over; the node picks its port. |

## Wrong guesses, and what was left

- **That an import's lock error should become a `JobError`.** Any failure after compiled code had opened a file for updating would have changed its type. That would end the retries of a passing `OSError` beside a SQLite file. So with several workers a user may still see HDF5's own message, which names the file.
- **That the outage's test had found an early verdict.** A trace of the attempts showed that no item had succeeded.
- **That tests with `tracemalloc` hang.** They took up to 400 s, but only under the sleeps.
- **Unexplained.** `test_nor_once_a_checkpoint_has_saved_its_item` once saw no probe, under long sleeps and in a random order. Some 60 further runs passed. A slow item does not change the order of the others, which was the first guess.
- **The outage's test still needs its 15 failures within the 60 s for which an outage is waited out.** It takes 5 s in CI. With late workers and sleeps together, 7 of some 55 runs failed. The two that were timed had taken 77 and 88 s.
