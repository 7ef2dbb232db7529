# Races that last a millisecond

**Problem.** About one whole run of CI in two had one to three failures, each time in other tests. [Pausing processes for a second](steady-tests.md) no longer found them.
The last two came from two workers that opened one file at the same instant.

**Method.** A library in `LD_PRELOAD` slept around libc's calls in every process. It had two modes, which we tried on those two tests, 32 at once on 32 idle cores:

| Mode | Failures of the checkpoint's test, in 48 | Of PyTables', in 96 |
|---|---|---|
| None | 2 | 3 |
| Random sleeps of up to 120 ms around sends, opens, waits and thread starts | 0 | 4 |
| The same, three times as often | 0 | 5 |
| Opens for writing, locks, renames and removals wait for a common tick of 20 ms | 7 | 34 |
| **The same with 60 ms** | 15 | 49 |

Our first guess was wrong: random sleeps pull workers apart, so they hide collisions. They did find races of order.
The tick needs idle cores. At a load of 140 the checkpoint's test passed 44 of 44 with it, so the folders of users' code, answers, checkpoints and storage ran once more on a quiet machine.
Of those 6,350 tests, one more had a race: it cancelled a job whose `op` raised, and so had to cancel before the first merge. Fourteen others failed; we put those down to the library, since they count loaded libraries or watched variables.

Each folder's causes have their own page: [users' code](short-races-usercode.md), [answers](short-races-answers.md), [stores](short-races-stores.md), [faults](short-races-faults.md) and [nodes](short-races-nodes.md).

## What lanes hide

Two test files had one name. They were in different lanes, so CI passed, but the README's command could not collect both. A test now requires that the names differ.
