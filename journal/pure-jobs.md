# A job that writes nothing pays nothing for those that do

## Problem

A repeat that is cut short may leave a finished item's file half written, so such an item is mapped once more. Every job paid for that.

| Program, with a pure `fn` | Before | Now |
|---|---|---|
| One of three nodes is paused for 3 s, and a second is killed meanwhile (20,000 items of 1 ms) | The finished result was held for 45 to 75 s | 0.1 s |
| Two of four nodes die in turn, the second during a repair of persisted values | A deadlock | Right after 6.2 s |

The first had three causes. The dead node's whole queue counted as cut, whatever its items did. Each was mapped again in a new worker, like a probe. And a new worker's first task has one item.
In the second, the repair was called off because it had lost its inputs. It then insisted on mapping its cut items again, which needed the next repair, which waited for this one.

## How to tell that items write

Python does not see compiled writers, so a job counts as one that writes until the kernel shows otherwise.

| Option | For | Against | Verdict |
|---|---|---|---|
| A tracer on every worker | It sees every call | Programs lose setuid rights and debuggers. A first call takes 30 ms longer. | No |
| An audit hook | It sees Python's renames and connections | It misses C, cannot be removed, and slows `id()` and so `deepcopy` | No |
| `ru_oublock`, as probes once used | One call | It misses tmpfs, and pages that are dirty already | Not alone |
| `wchar` and `write_bytes` of `/proc/self/io`, the children's faults, and descriptors that stay open for writing | They see C, programs and maps. 80 µs a task on a loaded machine. | A worker's own messages, logs and prints count too | **Chosen**, with those subtracted |

Python's prints are counted by wrapping the raw `write` of the two streams. A C `printf` that is flushed counts as a write, which costs only time. So does a kernel that keeps no counts.

Not seen: renames and links, a map of a tmpfs file that C makes and drops within a task, and `send` on a connection that the item closes. A rename is never half done. The other two used to be mapped again after a cut, and no longer are. The manual says so.

## By job or by item

A first task often writes once: bytecode, a compiled kernel, a cache. One flag for the job would make every Devito job a writer. So nodes report the *items* of the tasks that wrote, in at most 32 ranges that may include more.
Every item that counts has had its attempt measured. If that wrote nothing, another would mend nothing, so the verdict at a job's end is no guess. An heir passes on the ranges of the pieces that it takes, and a repair begins with those of the first run.

**A wrong guess:** that a pure job could drop its unwanted attempts blindly. With `if not exists(out): write(out)`, the winner of a race finds the loser's half-written file and writes nothing. So a node still looks whether the loser has a file open, and then counts its items as writers.

## Only items that may have begun

The driver knows what a dead node had begun at its last status, and nothing of the time after. Two things narrow that.

- A probe changes no file, so it no longer counts.
- Whatever a survivor begins after the loss is known mends the file anyway. That was used only for a node which came back later. Now the driver asks every node that shares items with the lost one. In the simulator, 768 items became 288, and the wait fell from 2.1 to 0.9 s.

**What is left:** items that the paused node had finished, and that stood in the dead node's queue, are all mapped again if they write. That was 928 items of 10 ms in the simulator, and took 2.5 s, since they now run in ordinary tasks on all nodes.
A bound by the node's pace would be a guess, as items can be arbitrarily quick. A sound one needs the node to begin no repeat that its driver has not acknowledged. That was not built: it would stop repeats whenever the caller pauses, to save at most one node's share of one lost node's work.

## One mechanism

`imap` used to mend cut items by probes, one at a time and at most 64, and other calls by `again` at their end. Now both use `Orders.again`, which a node puts before its other items and reports on apart from its failures. So a failed repeat counts against no node's standing.

A repair that has lost its inputs hands its cut items to the series, and the next reader waits for a repair that includes them.
A finished job with no node left waits a minute for one, and feeds it the inputs straight from the driver. It used to fail at once.

## Checks

The simulator never wound a job down, so none of this had seeds. Now half of its jobs write. It fails a seed if a pure job maps an item again, or if the last attempt to begin at an item was cut short when the job succeeds.
It does not model leases, nor `imap`'s files. `tests/core/test_cuts.py` plants the bug, and `tests/usercode/test_writes.py` tries the kernel's evidence.

## Found beside it

| Fault | Cause | Cure | Test |
|---|---|---|---|
| A failed `submit` kept a dropped `Persisted` | The last report's callback held the job, whose exception held the caller's frame | The callback lets go | `test_a_failed_submit_does_not_keep_values_that_have_been_dropped` |
| A killed caller's values outlasted the manual's limit in a soak | They went with its jobs, which stay for as long as they have run | They go within 5 s, with the jobs that use them. Values made from irreplaceable ones now get the two minutes too. | `test_its_persisted_values_go_in_their_own_time_with_the_jobs_that_count_on_them` |
| An exception in a node's scheduler made a call retry for over 12 minutes | The node stopped before it reported the job, so no loss counted, and it was started again | Its last message names the bug. Three stops with no progress between end the job, unless a spared node is at work. | `tests/faults/test_bugs_of_ours.py` |
