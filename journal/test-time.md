# How long the tests take

**Problem.** The suite took about 14 minutes on 32 cores, and `.ci/run` 18. The aim was 10 for each.

**Where the time went.** 5,125 tests took 5,300 s in all, on eight workers. Half of that was the 355 fault tests, which mostly wait for throttled links and for the engine's own allowances.
The whole run used 5,150 s of processor time, which is under three minutes of 32 cores. So the limit was the number of workers, and then the longest test, at 90 s.

| Change | Before | After |
|---|---|---|
| 16 workers in place of 8 | 706 s, at a load of 30 to 60 | 495 s, at a load of 50 to 80 |
| Comparing millions of plain numbers by `repr` in four tests, and not by a digest of each | 140 s of tests | About 12 s |
| The newest Python beside the main install, in a copy of the tree | 2 minutes of tests and an install, in series | Mostly over before the main suite begins |
| Compiling the libraries on all cores | About 155 s for the install | 80 s |
| `.ci/run`, with all but the last | 18 minutes | 11.5 minutes |

Each is one run, confined to 24 cores of a machine that was busy with other work. The suite's two runs differ by the first two changes, of which the second explains about 8 s. No run was made on a quiet machine.

On two cores, a sample of 401 tests (one in 14, by a hash of the name) took 7 minutes, so the whole suite would take about an hour and a half there.
One failed, because the shell had started pytest with Ctrl-C ignored. The tests' driver now sets its own handler.

## Not done

- **More than one worker for two cores.** Tests that measure a node's memory from outside need the node to get processor time. One saw 616 MB for a limit of 600 at a load of 50.
- **Sharing clusters among fault tests.** Setting them up is 440 s, or 8% of the total, and each test damages its cluster. The others already share one for each module, and their setup is 100 s.
- **Shorter waits in fault tests.** They test the default allowances.
- **Dropping duplicates.** A search for tests with the same body, and for rows with the same program, found none.

xdist's `auto` counts the machine's cores, whatever `taskset` or a cgroup allows, so `tests/conftest.py` counts them as a node does.

## Lanes

By f0e4781 `.ci/run` took 18 to 27 minutes again, and tests that burn the processor starved those of the engine. It now runs four lanes on separate cores (`tests/lanes.py`), each case of the answers
on one layout, only what depends on the interpreter on the newest Python, and the known bugs only in `.ci/full`. It also compiles the source first, which took a tiny script from 2.3 to 1.7 s where bytecode is not written.

| Commit | Other work on the machine | Seconds | Failures that seem due to that |
|---|---|---|---|
| edbe2e4b | A load of up to 88 | 1,000 | One fault struck after its phase |
| badbd451 | Up to 118 | 1,224 | Five such, and the thousand jobs |
| 06702a7b | Up to 100 | 1,130 | Three such, and the thousand jobs |
| 0fa7f8d2 | A few tests | 748 | None. Two tests failed for real bugs, and the thousand jobs took 80 s. |

Lanes do not protect against other programs on the same cores. Faults struck late because the test bed searched all processes first, which it now avoids, and because [all tests shared one session](steady-engine-tests.md).
The longest lane is "rest", at 744 s, while "quiet" and "newest" end after 340 and leave their nine cores idle.

After [the mends of unsteady tests](steady-tests.md), four runs in a row passed. Each had other work beside it, so none shows the aim of 720 s on a quiet machine.

| Commit | Other work on the machine | Seconds |
|---|---|---|
| bcbcbc24 | A load of up to 140 | 949 |
| 965ef0d8, twice | The simulator at idle priority, and at first a soak | 723; 753 |
| 5aeebbe5 | The simulator, and a record of calls under faults | 800 |
