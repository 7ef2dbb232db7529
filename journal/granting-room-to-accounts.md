# Granting room to accounts

A root node gave each account a ceiling. Testers made two accounts fail each other within 25 s, and starved jobs in four ways: behind an old job's place in line, a paused caller's job, an account's own persisted values, and an idle GPU.

## Asks and grants

An account's node lists an *ask* for each job that only other accounts keep waiting. The root node grants asks in the order in which their jobs came, and counts a grant until its ask is gone from a report. That same report has the admitted job among what the account needs, so no room is free twice however late the messages are.
Grants name a number and not the job: a job whose caller pauses gives its room back, and must not wake to a grant that is still on its way.

| Considered, and not built | Why not |
|---|---|
| One ask for each account | A job that cannot fit would block its account's smaller ones. |
| Leaving a colleague's persisted values in memory, as before | A job that fits alone could wait for as long as that script lives. |
| Queueing a job again when its item has not fitted | Its inputs would have to be fetched again. On disk they stay usable, and one account's jobs already go that way. |
| Counting other accounts' caches as held | A job's admission would kill running items until the cache had gone. |

## Tested

`tests/core/test_allowances.py` runs three real schedulers and the division, with late messages and paused callers. The cluster simulator still has no root nodes.

On real processes, two root nodes served four accounts: four looping callers with models of up to 400 MB, one with 480 MB of persisted values, and a fifth that was paused in its loop. Every 15 to 35 s an account's node was killed or paused, or the account's groups changed.

With nodes of 1 GB, a call failed after two minutes: an item of 200 MB beside 400 MB of inputs got `OutOfMemory`. The other accounts had vacated, but their three nodes still took 302 MB. **That is open.** To wait for those nodes to end could take for ever, and an item that fits nowhere would wait too.
A second tester showed the same with accounts that had only run `treefold status`. Nodes with no caller and no run now end for such an item.

That tester also found a small call that waits beside free memory, while a third account's large item waits for a long job. The large item's claim kept all later jobs out. To drop it would let a stream of calls starve that item, so it lapses only for third accounts, and only while it could not fit beside the first anyway.
A longer run with nodes of 1.3 GB ended after three minutes and six faults, at a bug in its own gauge. Its 133 calls until then were right, and the peak was 948 MB.
With the gauge mended it ran for ten minutes, through 21 faults. All 616 calls were right, the slowest took 14.8 s, and the peak was 1,197 MB of 1,300, by a gauge that gives a lower bound.
