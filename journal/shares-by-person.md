# Shares by person, and items that need a whole node

## Problem

Each `Cluster` object counted as a user, so one colleague's three scripts held six of eight workers, and another's one script held two.

Items with `threads_per_worker` equal to the node took turns with one-core shots by *waves*: one wide item, then a full wave of shots, however long those were.
Sixteen items of 1 s took 16 s alone, and beside shots only thirteen had ended after 90 s.

## Who is a user

The caller's account name. Three levels share equally: users, each user's callers, and each caller's jobs.

Two levels would have been simpler. But in containers everyone is `root` or `jovyan`, and one script with sixteen submits would again take sixteen shares.
For the same reason a caller's *nodes* are twice its own share, and still begin at a hash of the caller. By a hash of the user, forty callers of one account would
all go to every node, which is the overload that [sharing.md](sharing.md) began with. Where users outnumber cores, ties go to the user who was served longest ago, and not to the job.

## Wide items

Counting the cores that each holds cannot share a node with a task that needs them all. So while a job with several threads is there, the node keeps an account of time for each caller:
how long it has gone without its share. A task that is wider than its share goes before all who are less behind, and after the others.

| Rule | Without it |
|---|---|
| Those that run are charged for the whole node | One long item on one core would keep the node from the wide job at an eighth of the price. |
| The account is the caller's, and outlasts a pause of 5 s | An inversion of one-wave calls would begin each without debt. |
| A newcomer starts 5 s less behind than the wide job | After an hour's wait behind long shots, the wide job would hold off a short call for half an hour. Level with it, a stream of newcomers would starve it. |
| Cores are kept for a job of a few threads whenever one more task brings it nearer to its share | It got one task: with four threads on 32 cores, an eighth of the node for a half. |
| Kept cores take items that are expected to end in half of the wait. Only tasks from before the wait count. | A short call waits beside idle cores. If later tasks counted, each straggler would let in a wave with the next. |

The reasons in that table were thought out; only the fourth was seen. In the simulator, on one node of 8 cores unless it says otherwise, with items of 0.5 to 1.5 times their mean:

| Wide job | Beside | On an equal share | Before | Now | Cores busy, before and now |
|---|---|---|---|---|---|
| 16 x 1 s, 8 threads | Shots of 5 s | 32 s | 125 s | 36 s | 78%, 92% |
| The same | Log-normal shots of 2 s | 32 s | 91 s | 34 s | 65%, 88% |
| The same | Three users' shots of 0.5 to 2 s | 64 s | 23 s | 64 s | 98%, 94% |
| The same | Shots of 30 s | 32 s | 175 s | 57 s | 61%, 76% |
| 64 x 1 s, on four nodes | Shots of 5 s | 32 s | 137 s | 47 s | 77%, 91% |
| 8 x 5 s, 8 threads | Shots of 0.2 s | 80 s | 42 s | 76 s | 99%, 99% |
| 40 x 1 s, 7 threads | Shots of 1 s | 70 s | 40 s | 69 s | 99%, 90% |
| 200 x 1 s, 4 threads, on 32 cores | Shots of 1 s | 50 s | 75 s | 51 s | 100%, 99% |

We had looked only for wide jobs that starve. Three rows show the reverse: the old rule gave the wide job nearly the whole node. Fairness there costs up to 9% of the cores, which idle while the node drains.
A call of 16 short items that arrives during the row with 30 s shots took 54 s, and takes 19 s. No shot has ended by then, so the node guesses the wait from their age, and guesses too little.
