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

## Sharing cores, and where the processor's time goes

By e7ff702b `.ci/run` took 23 minutes, and the aim was 12. **The aim is not shown.** Both runs below shared a 32-core virtual machine with seven other users, whose host took 30 to 45% of its time, and neither was left to finish.

| Change | Gain |
|---|---|
| "rest" has a further process for each core of the other lanes, which waits until its lane has ended | Not measured. The tests of faults keep their cores to themselves, as before. |
| One wheel serves five environments, and the README's command builds for the sixth. Debian's Python and the newest still build from source, after their tests. | Two builds fewer, of 20 s each. The tests now also run on what users install. |
| Lanes await the libraries, and not mypy | 25 s or more of each lane's wait |
| Debian's Python goes before the newest, which has to wait for the libraries | Its lane's cores were idle for those three minutes. |
| `OPENBLAS_THREAD_TIMEOUT=4` | `import numpy` on 32 cores took 0.69 s of the processor, and takes 0.16. |
| No garbage collection while tests are collected | Not measured by itself |

A process's affinity is set once, before its first test. Moving it between tests would leave a module's cluster on the old cores. Priorities cannot protect a lane, since Linux shares cores by session first.

**The thousand jobs.** A tenth come from a new driver and a tenth raise, so they start about 300 workers in turn. Those jobs took 70% of the time.
Each worker imported the module of the test's functions, and through it pytest, with every system call traced and every package's build noted. Without that import, 100 jobs took 33 s in place of 66, at a load of 50.
At a load of 200 the test still passed 300 s. It bounds no time, so it now has 900. The forty drivers had the same import.

**One lock of the kernel.** `perf` showed 35% of all cores' time waiting for `tasklist_lock`, at a load of 170 and with every worker traced. When the host takes away a core that is in its queue, all behind it wait.

| Waiter | Share of all time |
|---|---|
| Reads of `/proc/PID/task/PID/children`, by which nodes look for workers' programs | 17% |
| `ptrace` | 9% |
| `wait` | 7% |

A node read that file for each worker at every tick. While its memory is ample it now does so four times a second, and with four sleeping items it used 6.5% of a core in place of 11.5%, in one run of each.
A later sample, at a load of 300, had 11 to 12% for those reads, since nodes with little memory still search at every tick. With idle cores the lock does not show at all.
Tests with many round trips to a tracer suffer most: one of 1,200 merges took 112 s in such a spell, and about 15 s outside it.

**Two stages.** A third run, with the host taking 40 to 60%, failed eleven tests of the lanes of faults in nine minutes, by time-outs and silences. Pure spinning lost as much, so the host was the cause,
but only some 8,000 uses of that lock a second kept a third of the machine waiting, and most came from the tracers of "rest". Cores of their own do not shield a lane from that.
So those lanes now run first, and "rest" then gets the whole machine. That also deleted the handing over of cores, which commit 5bb93a16 has.

### Not done

- **Other workers that import pytest.** Any function of a test's module has each new worker import it, for about 0.35 s, and every checkpointed call has new workers. A zygote that had it loaded would not be the product's.
- **Collection.** Each of the 34 processes of "rest" takes up to 18 s of the processor, half of it to rewrite assertions. A pass that fills pytest's cache first would take as long as it saves.
- **A faster interpreter.** Debian's optimised build ran a seed of the simulator 12% sooner than pyenv's, in one run.
- **Bytecode.** The source, the standard library and the libraries were already compiled.

`tests/longest.tsv` only orders the tests, and ignores names that have gone. Its newer rows are a third of the times under load. It lists few on purpose: they all start at once, and a list of 143 made the first minutes the busiest.

## No single cause

At 4e8524de `.ci/run` took 1,651 s: 19 for the wheel, 793 for "engine" and 835 for "rest". Those two used 5,100 and 14,800 s of the processor.
`perf` and `py-spy` sampled 14 tests of checkpoints and 45 others, on three cores of a machine at a load of 60 to 90. Samples of so few tests overstate what a module sets up once.

| Share of the processor | Checkpoints | Others | Most of it |
|---|---|---|---|
| Workers | 27% | 38% | Imports. Under a checkpoint, also the search of compiled libraries for names of variables. |
| Tracers | 24% | 13% | The kernel. A third of their time was waiting for `tasklist_lock`. |
| Scripts and pytest | 26% | 18% | Imports, and a fifth in the collector |
| Nodes | 17% | 22% | Starting; then measuring workers, and `smaps_rollup` of the tracers that are forks |
| Zygotes | 4% | 7% | Imports |

| Change | Gain by itself |
|---|---|
| No collections while treefold is imported | They took 160 of a caller's 1,060 ms, 86 of a node's 585 and 156 of a zygote's 809. A caller still pays for a few passes later. A node is 0.5 MB larger. |
| A package's name and version are read from its header | `importlib.metadata` took 155 of the 320 ms in which a node scanned 187 packages. |
| The patterns for parts of variables' names begin at the `_` | The search for tails went from 79 to 6 ms in each new worker of a checkpointed call. That for heads took 35, and was not timed again. |
| pytest's processes exempt what they have collected from the collector | It had 13 to 18% of their time. Not measured afterwards. |
| The tests of launchers follow "libraries" and "oldest" on those ten cores | By the recorded times, "engine" loses 1,080 of its 8,670 s and nearly all of its second pass of 79. |
| "rest" also gets the cores of "newest", which ends after 250 s | 24 processes in place of 22 |

**Wrong guesses.**

- *Workers' imports of pytest.* They were 7% of workers' time, or 3% of all. Imports of pandas, scipy and numba, which the tests are about, took far more.
- *Dormant tracers.* About 20 ms each, or 1% of all.
- *Modules that a plain call does not need.* With each module's cost summed over what only it leads to, no feature costs a caller over 25 ms: the write guard 24, `out=` 17, reports 13, checkpoints 7. Together that is under a tenth, and each would be imported under the user's hooks and `sys.path`. None was made late.
- *Debian's optimised Python.* It ran imports of the standard library in 0.75, 0.96 and 1.05 times pyenv's time.

**Left as it is.** A node with little memory reads its workers' `children` at every tick. To read it less often would let a program fill the memory unseen.

**Not done in `.ci/run`.** "rest" installs for 44 s after the faults have ended, and could do so on the cores that "quiet" leaves. The same step could run `pytest --collect-only` with bytecode on, which would save each later process about 9 s.
The new order of the lanes has not been timed as a whole.

## The first call

From `import treefold` to the first result, the aim was 0.8 s. **It is missed.** Caller, node and zygote each imported for about half a second, one after the other. A node now starts its zygote before its own imports (`_engine/node/starting`).

| Three cores of a machine at a load of 45 | At 4e8524de | With that and the changes above |
|---|---|---|
| Three pairs | 1.50, 1.54, 1.66 | 1.43, 1.05, 1.81 |
| Seven pairs, in a worse spell | 1.2 to 3.7, median 2.4 | 1.3 to 3.7, median 2.8 |
| Ten pairs | 2.3 to 3.5, median 2.7 | 2.0 to 3.5, median 2.3 |

The noise is as large as the gain, and the early zygote was not timed by itself. It needs a second free core.
What is left is the caller's 0.5 s of imports before it starts its node. To overlap those, `map_reduce` would have to start the node and then import the driver inside the call: under its timeout, and perhaps after a fork or an upgrade. That was not tried.

## Fewer lanes at once

In two runs the host took 33 to 50% of every core during the first minutes, when the install, "oldest", "quiet" and "engine" all began. Six tests failed, all of them then: the short soak, a Slurm node that missed its
time limit, two with short-lived nodes, a 20 s timeout and a status test. Two of those had causes that were mended. Now the install comes first, and "oldest" and "launch" follow "quiet". That should cost about three minutes.

That was not enough for the short soak, with a third of the time taken. Its first fault begins with its first calls and lasts 11 s, and a job has to end within it. On cold workers those calls took 18 to 22 s, and later
ones 1 to 4. So the soak now has 22 cores to itself, during the install. "engine" then runs its 15 tests at a time on those cores. The slow start under load is not mended.

Beside the install, which touches gigabytes of new memory, it still failed in one of two runs. It now follows the install, with the machine to itself. Its check, seed and limits are unchanged.

## Where it stands

**The aim of twelve minutes is missed.** `.ci/run` takes 22 to 25 on a quiet machine of 32 cores. Tests of faults need idle cores, so they run before the rest, and the two halves take about as long as each other.
The miss costs about ten minutes for each change, and leaves time for fewer runs in which to meet a rare race.
