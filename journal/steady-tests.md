# Tests that failed only now and then

**Problem.** Two checkpoint tests failed on another machine, and had passed here every time.

**Method.** A script paused one of pytest's descendants, drawn at random, about every 0.15 s and for up to a second. Eight tests ran at once on five cores.

| Test | Failed | Cause | Change |
|---|---|---|---|
| A file that was read while the caller was paused | 15 of 30 | Each pause came when no node had a [share](sections.md#while-the-caller-is-away), so the nodes mapped what they had been dealt, and stopped. The test waited for the last item before it woke the caller. | The product has far shorter gaps between shares. The test pauses the caller when a node has acknowledged its share. |
| A failed call resumes with the tree's bits | 9 of 100 | The test took 64 saved items for the first 64. In each failure an early section was late, and later ones were saved first. No saved item was lost. | It waits until `read_checkpoint` has the first 64, and requires that all that `Progress` reported is resumed. |

In four of those nine, the late section was saved just before the error, which then called off the merge on a worker. So 96 items were saved in a row, and `read_checkpoint` gave 8 or 16 of them.
The caller may not merge those values, and an error should not wait for a core, so the manual now says that the sum can lag.

## The same pauses for the other tests

| Tests | Cause | Change |
|---|---|---|
| 30 of 2,400, in four files | A bug. A new tracer ended if no thread came within half a second. A worker that was paused for so long took that for a kernel that forbids tracing, and refused every later import and trial with `Unguarded`. | A tracer waits for its first thread, or for its pipe to close. `tests/usercode/test_late_worker.py` |
| Seven, found by reading | Each needed a callback or a kill to come before its job had ended, or a certain worker to get an item. | Later items wait at a gate, or the cluster has one worker. |

Hypothesis draws the same examples under `CI=true`. 64 seeds of the simulator, eight from each range, gave the same trace under two hash seeds.

## Pauses of up to 2.2 s

These make nodes suspected. Two of 406 tests failed.

| Test | Cause | Change |
|---|---|---|
| Later rounds' rows may not be read | A bug, which depended on the tests' order. A failed call counted as under way until it was collected, and while another call is under way, other programs' reads are not watched. So such a read went unrefused. | A call counts until its job is over. |
| A failed call resumes with the tree's bits | Four items of a suspected node were mapped twice, as the contract allows. | The checkpoint tests allow further items only if the report shows a silent node. |

## From a loaded run of CI

| Test | Cause | Change |
|---|---|---|
| A named semaphore is no input | A bug. A worker reads the links in `/proc/PID/fd` to see what its programs wait for. The tracer followed them, and noted the node's unnamed files as inputs, so the job never resumed. | A look at only such a link is no use of the file. |

## From repeated runs of the newest tests

| Test | Cause | Change |
|---|---|---|
| Any with a checkpoint. One hung for good, in two runs of 661 tests. | **A bug.** Each such call asks `sys._current_frames()` for the main frame. Python 3.11.7 can begin a collection in there, under the lock on its list of threads, and freeing a `threading.local` takes that lock again ([gh-106883](https://github.com/python/cpython/issues/106883)). `py-spy dump --native` showed it. | The collector is held off for that call. Another thread could still turn it on in between. A test starts a collection at each allocation in turn, and hung before the change. |
| A job of 500 items in which nothing succeeds | It had not failed, but took 85 to 252 s of its 300. Each item gets a new worker, which imported the test's module, and so pytest. | `fn` is `open`. It takes 14 s. |
| A failed call resumes with the tree's bits, with `submit` | The test's progress function saw its flag, read the checkpoint, and then wrote the flag. Meanwhile the job had failed and the test had removed the flag, so the second call failed too. | It truncates the flag, which cannot bring it back. |

## From a refused landing

| Test | Cause | Change |
|---|---|---|
| Each of HDF5's own writes fails in turn | The test's. Its fault was an exception in a Python file object. h5py leaves that pending and calls `flush`, which Python finds only if its cache of methods happens to hold it. Otherwise the call raised `AttributeError`, which the test did not expect. `sys._clear_type_cache()` before the fault made it fail every time. | The fault is a failed `pwrite` on a real file, which is also the driver that users have. |

## A long patience

A node that is silent for 1.5 s is suspected, and its items are mapped again. On a machine whose host takes a third of its processor time, that turns any test into a test of faults, and two tests had grown excuses for it.

| Option | Why not |
|---|---|
| Patch `PATIENCE_S` | Twelve modules import it, leases depend on it, and a patch reaches no script or node. |
| A `sitecustomize` for the tests | Several tests have their own, and it would import treefold into every program that they start. |
| A mark on each test | There are 9,000, and a cluster is shared by a file. |
| **A least figure for the loop's lag, from a private variable** | Chosen. The product already excuses a silence of 50 times its lag, in verdicts, dials and transfers, so this adds no path. |

`tests/patience.py` sets it for each file of seven folders that names no way to kill or pause a process. A wrong guess either leaves a test as it was, or makes a paused node take 30 s to be noticed.
The tests of faults, nodes, launchers and the wire keep the defaults.

| Test | It passed if | Now |
|---|---|---|
| Three of checkpoints that count mapped items | A silent node's items were mapped twice | The count is exact. |
| What a killed node has delivered is not mapped again | Any node had gone silent | It runs twice. With the default patience, only a file that the silent node itself wrote is excused. With the long one, none is. |
| A running job can be given a cadence | The test's thread was quicker than the job | Its items wait at a gate. |
| An idle worker that gets SIGTERM is replaced | The zygote told the node within 0.3 s | It waits until the zygote sleeps, and the node has answered since. |

Most of the tests' other sleeps poll a gate, give an item a length that the product is to measure, or wait for something that must not happen, which a slow machine can only hide.

## Stalled nodes, and the order of tests

Two scripts paused processes for one to two seconds: any that was running, in 1,541 tests, and then each node for about a sixth of its life, in some 500 of the files that had the default patience.

| Tests | Cause | Change |
|---|---|---|
| 15 of nodes' kinds and of programs' builds | A bug, which depended on the tests' order. Once a process had started local nodes with another `PATH`, it sent its own to every cluster for good. Those tests' nodes then lost the programs on theirs. | It does so only while those local nodes live. |
| A newer node compiles Devito's kernels for an older kind | It had passed without checking that. Its two stand-ins for gcc had different texts, so the newer node sat out. | They have one text, and no node may sit out. |
| Two of nodes' kinds, and three of other runs' workers | A node that the test had not touched went silent. Their files also kill something, and so had the default patience. | All files of those folders have the long one. Tests that wait for a verdict on a paused node ask for `usual_patience`. |
| A stand-in that was lost with its node | It counted on three equal shares, but a node that answers half a second late is dealt none, whatever the patience. | It finds the first node's share from the items that have begun. Other tests with `rebalance=False` may count on the same. |
| Two of the bytes on each link | A stalled node is a slow link, so others are fed around it, which costs bytes. | The file has the long patience, which excuses only silence. With a sixth of each node's time gone, both still fail. |
