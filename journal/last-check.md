# The last check

## Soaks

8 nodes and 4 drivers at a time, on one busy 32-core machine, judged by the checker of c4632dd.
c4632dd lacks d87ce22's fix to an item's last try.

| | d87ce22, 18 minutes, seed 830417 | c4632dd, 30 minutes |
|---|---|---|
| Calls | 4,028 | 7,107 |
| Drivers | 18 | 27 |
| Results | 3,234 | 5,716 |
| Results after a fault hit the job | 462 | 805 |
| Faults | 199 | 325 |
| Longest result, s | 41.5 | 21.6 |
| `same_bits` | Kept in 3,234 | Kept in 5,716 |
| `writable_result` | Kept in 3,234 | Kept in 5,716 |
| `no_hang` | Kept in 4,046 | Kept in 7,134 |
| `finishes` | Kept in 3,227 | Kept in 5,704 |
| `goes_on_without_the_lost` | Kept in 4 | Kept in 12 |
| `nodes_come_back` | **Broken in 3 of 272** | Kept in 509 |
| `errors_explain` | Kept in 447 | Kept in 756 |
| `exception_named` | Kept in 154 | Kept in 266 |
| `crash_named` | Kept in 143 | Kept in 274 |
| `crash_tried_twice` | Kept in 29 | Kept in 65 |
| `refused_at_submit` | Kept in 142 | Kept in 211 |
| `timeout_bounds` | Kept in 165 | Kept in 277 |
| `cancel_stops` | Kept in 185 | Kept in 347 |
| `model_once_by_report` | Kept in 25,381 | Kept in 44,901 |
| `model_once_by_kernel` | Kept in 280 | Kept in 592 |
| `driver_link_spared` | Kept in 718 | Kept in 1,394 |
| `striped_if_elementwise` | Kept in 3,059 | Kept in 5,443 |
| `only_changes_travel` | Kept in 1,188 | Kept in 2,492 |
| `one_partial` | Kept in 2,424 | Kept in 4,912 |
| `no_false_suspicion` | Kept in 746 | Kept in 1,421 |
| `report_adds_up` | Kept in 3,234 | Kept in 5,715 |
| `progress_ends` | Kept in 1,987 | Kept in 3,540 |
| `progress_flows` | Kept in 194 | Kept in 330 |
| `within_memory` | Kept in 35,951 | Kept in 62,876 |
| `ended_jobs_are_freed` | Kept in 2,357 | Kept in 4,056 |
| `nothing_left` | Kept in 8 | Kept in 8 |
| Verdict | **Failed** | Passed |

**The violation at d87ce22.** A node was powered off for 33 s and restarted. Three drivers used it again within about 2 s. The
fourth took it for silent for about 20 s more, although [failures.md](../docs/failures.md) says that a restarted node is noticed when it listens.
Its results were right. The likely cause, from the record and the code: `_redial_the_silent` counts its 3 s from no earlier than the job's start,
so a driver with only short jobs waits for TCP's next retry. Its first longer job found the node. It was not reproduced apart from the soak.

**A stall at c4632dd, which broke no check.** A striped reduction of 0.6 MB began while one node was paused and another received damaged packets.
It was still waiting 14 s after both faults had ended, and gave the right result 0.5 s after the next fault killed those nodes.
It was not traced, and the record cannot show how long it would otherwise have waited.

## The test of lost relays

Both sets of assertions were applied to the same runs of d87ce22, a third each with killed, paused and isolated relays.

| Engine | Runs | Fail the original (1.5 models) | Fail d87ce22's | Fail only the original |
|---|---|---|---|---|
| Unchanged | 60 | 0 | 0 | 0 |
| A lost relay's children fall back on the driver | 36 | 33 | 35 | 1 |
| One node falls back, in one tree | 36 | 23 | 36 | 0 |
| Every node falls back after the third loss | 12 | 10 | 12 | 0 |

The test is now stricter overall (83 of 84 against 66), though not in every run: with leads above 0.4 models, its bound is above 1.5.
The one miss sent 1.623 models with leads of 0.571. The unchanged engine reached 1.014 of the 1.1 allowed. Reading the survivors' minimum
before the loss, not after, adds 0.005 to 0.12 models to the bound, and changed none of 96 verdicts.

## The list of promises

[soak/promises.md](../soak/promises.md) has a check for each of the contract's four promises, and none contradicts the docs. It leaves out:

- **Three allowances in the checker.** `finishes` excuses `WorkerCrashed` after three worker kills. `report_adds_up` counts mapped items
  only in healthy calls. `within_memory` lets a cache hold 64 MiB even if that is over a quarter. The run of d87ce22 needed none.
- **Promises in neither table:** `ClusterUnreachable`, `NotSerializable`, `RemoteError`, an exception in `op`, Ctrl-C and the report of
  mixed processors, which have tests; and the times to suspicion (1.5 s, doubling) and to forgetting a driver (a day).
- **That `goes_on_without_the_lost` accepts any job's result**, even of one begun after the loss. In the run of d87ce22, all 12 cases of a
  successful job in flight at such a loss also ended before it was undone.

## After the repairs

db763c4 mends the late redial, and a deadlock that fits the stalled round (see [recovery.md](recovery.md)). A 6-minute soak of it, with the seed that had
failed, kept all 26 checks over 1,389 calls. It is too short to show that either case is gone, and the engine's author ran it.
