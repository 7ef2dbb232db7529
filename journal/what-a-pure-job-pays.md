# What a pure job pays for the guards

## Problem

The rules for items that write files added leases, probes and a common interface for guards. A job that writes nothing was to pay nothing for them, and nobody had measured that.

## Measurement

One local node of 4 workers ran a repeated call of 4 numbers, beside release e7ff702b. The machine had a load of 60 to 80 on 32 cores, so wall times meant nothing.
Processor times swung too. These are milliseconds a call, of all processes, in two runs:

| Call | Release | With the guards |
|---|---|---|
| Small | 133, 126 | 207, 123 |
| With a changed 20 MB model | 195, 257 | 238, 272 |

So we counted Python's function calls with `cProfile`, over 40 small calls. Those of the node and the loop still depend somewhat on timing.

| Function calls in one call | Release | With the guards | After the change below |
|---|---|---|---|
| The caller's thread | 5,699 | 5,713 | |
| The driver's loop | 6,052 | 6,065 | |
| The node | 12,510 | 13,281 | |
| A worker | 6,345 | 7,033 | 5,304 |

The caller pays nothing. The node pays 6%, half of it to renew leases that a pure job never uses. A worker paid 11%, nearly all of it in asking 20 guards at each hook.

## What changed

A worker puts the caller's environment variables in force for each job, and takes them back. It did so through its own `os.environ`, which walks the stack at each read to see whose read it is.
It now reads the table directly. That saves a quarter of its function calls, which more than pays for the guards.

## What is left

- **Leases.** A job counts as one that writes until the kernel shows otherwise, so a short job ends before it could be spared them.
- **Pickling** is slower than in the release: 4 to 18 times for sets of numbers, twice for tuples of floats, and 1.8 times for libraries' small objects. Those figures are from the work on [what pickles lose](what-pickles-lose.md), and we did not time them again.
  A set's table is copied to keep its order, which takes a second pass with `persistent_id`. A library's object is compared with its rebuilt copy.
  By our reading, floats pay because their bytes often look like the end of a set, and the pickler's memo is then searched. Each cost prevents a wrong answer, and we saw no cheap way round any.
