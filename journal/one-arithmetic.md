# A job never changes its arithmetic

**Problem.** A job that lost all nodes of its kind of processor started again on another, with a warning (fault K1 of [faults-by-cause.md](faults-by-cause.md)).
So a crash changed the bits, against the first promise, in order to keep the fourth. And newer nodes sat out jobs that they could have run.
[kinds-of-nodes.md](kinds-of-nodes.md) has the earlier design.

| Option | Outcome |
|---|---|
| Start again only if a sample of values agrees on both kinds | Rejected. 146 sums of `exp` agreed across two emulated kinds, and then 156 of 4,000 differed. |
| Pin every job to AVX2 | Rejected. It slowed `matmul` 1.65 times and `exp` 3.6 times, on every job, for a rare loss. |
| Fix the kind when the job starts (a one-line prototype) | Too early. A job whose first kind only fails, as with a lost mount, has no value to protect, and should finish elsewhere. |
| Fix it at the first value, and wait for that kind | Chosen. |
| Let abler nodes compute as the job's kind | Chosen too, since it makes the wait rare. |
| Choose the kind that most nodes can imitate | Not built. It would give other bits than `serial_map_reduce` on the caller, and slow the newer nodes for the sake of one old one. |

**How a node imitates.** The driver sends it the kind's text and a description of one such machine. The node derives variables, and starts a Python under them, as it does for a
caller's own. It takes part only if that Python reports the kind's very text, and merges as the node does. So the settings are a guess, and the trial decides.
The job's orders then name that Python, and it gets a zygote of its own. A node that has served a job in one kind never takes another in it, since its unreported pieces would count.

**Devito** has no variable for this: its GNU compiler passes `-march=native` whatever `DEVITO_PLATFORM` says. So a kind now includes what gcc makes of that option, and an imitating
worker passes those options instead, gives Devito the other machine's flags, and keeps such kernels in a folder of their own. A `gcc` wrapper on `PATH` would have covered users' own builds too,
but the check of programs' builds would take it for another compiler. In the test, one stencil gives other bits for Nehalem and Haswell, and the older's on both.

**torch, numba, JAX and TensorFlow** imitate only where the other kind has set their deciding variables. MKL's own dispatch cannot be asked for its choice, so no trial could confirm it.

**Deleted:** starting again on another kind, from the coordinator to the checkpoint's entries. Nodes without the working folder still take over, but what was delivered now counts:
a value from such a node is right, or else its look at the folder raised.

**Cost.** A job on a fixed set of machines now waits for ever, unless it has a `timeout`, where it once finished with other bits. Four tests of starting again became tests of waiting.
Nothing here has run on two real types of processor.

**What a second tester found.** Only workers imitate. The node's own process adds partials with its own numpy and libm, and the trial's sample of 4,096 pairs missed that
`logaddexp` then gives other bits, and other ones in each run. Refusing such nodes would have cost every sum its extra nodes, so they instead leave the five operations that
IEEE 754 does not fix to their workers. A sum differs only in which of two NaNs it keeps. numpy's choice follows the loop and the place in the array, so swapping the operands does not mend it,
and a node cannot see that two NaNs have met without another pass. That was a known bug at first.
Now the trial also compares which NaN `add` and `multiply` keep, at each length up to 129. If that differs, the node leaves those to its workers too.
AVX-512 and AVX2 agreed, and so did `maximum` and `minimum` on all three kinds, so only a job on processors without AVX2 loses its striped round.
Marking just the partials that hold a NaN would cost every job a pass, since an imitator may join after they are made.
A repair also computed as its node's own kind, and raised `InputChanged`, once the first run's kind had gone. It now asks for an imitator first. It does not wait for the lost kind, since most values do not depend on it.
