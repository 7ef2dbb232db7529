# The soak

## The problem

The fault tests aim one fault at one job. They cannot show what happens when several drivers, overlapping faults and
old nodes meet. The soak does, and its checker was written from the contract, apart from the engine.
[soak/promises.md](../soak/promises.md) lists what it checks.

## Decisions

- **Record first, judge later.** A job's spec is plain data, and the checker rebuilds the job from it with its own tree. Clients
  need no shared files, and an old record can be held to a new check. Each result depends on every word of the model and
  the items, so one comparison catches a drop, a repeat, a regrouping, a stale block or a damaged byte.
- **Items sleep rather than compute.** A 30-minute soak of 8 nodes used 2 cores on average.
- **Kernel counters need a job that runs alone.** With four drivers, a host's bytes cannot be put down to one job, so the
  last 15% runs one 64 MiB broadcast at a time, under the same faults.
- **The checker is tested** with 30 planted violations, each of which must break its own promise and no other.

## Runs

On one 32-core machine that was busy with other work (load 30 to 110). No run had a wrong or short result, or a hang.

| Commit | Minutes | Nodes | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| 59eaba7 to 007d510, seven runs | 2.5 to 6 each | 4 to 16 | 6,245 | 377 | Four passed. See below for the other three. |
| 03e38ea | 30 | 8 | 6,659 | 309 | Passed. 5,343 results, 889 of them from jobs that a fault hit. |
| c240b66 | 30 | 8 | 6,452 | 343 | 5,143 results, 901 hit. `model_once_by_kernel` failed in 2 of 575 cases (see the end); the rest passed. |
| 9deb396 | 15 | 12 | 3,234 | 182 | Passed |
| 4b6bc3d | 12 | 8 | 2,513 | 141 | Passed. The node that was never restarted ended at its cache plus 58 MiB; a new one uses about 52. |
| 4b6bc3d, 200 MB nodes | 5 | 4 | 574 | 46 | Passed |

## What it found

| Finding | How it showed | Outcome |
|---|---|---|
| A node's own heap grew with its age | `nothing_left`: an idle node used its cache plus 203 MiB. With no faults, 28 MiB became 105-116 MiB in 2 minutes. | glibc kept an arena for each thread. With one arena and a trim when idle, in a trial patch: 63-67 MiB busy, 31 MiB idle. Fixed. |
| A cold relay on a slow link held up a 1% edit | One call spent 16 s in broadcast. Alone: 6.6 s in one of 6 tries, against 0.13 s. | Relays now fetch first what their children ask for. Worst of 12 tries: 1.1 s. |
| `rebalance=False` gave up to 3 partials a node | `one_partial`, 11 of 196 cases, on 200 MB nodes | Others take the items of a node that waits for memory. That is kept; the report now says so, and the checker excuses it. |
| A reduction stalled for 30 s after corruption had ended | One call, with 10 rounds | Not traced. It did not recur after frame lengths got a checksum and flows could resume. |

Only the first and third broke a check. The others were found by reading the slowest calls, so the checker now prints the call that
ran longest with no fault in force.

Writing the Devito examples found two more:

- **A silent wrong sum.** segyio's trace iterator refills its buffers, and `map_reduce` read it into a list first: an error of
  31,613 in a sum whose largest value is 833. Items are now taken as they are drawn.
- **Every worker was replaced after every call**, at 2.2 s each. Devito keeps an `ImportError`, whose traceback held the job's inputs.

On Marmousi, with 4 nodes of 2 workers and one killed in mid-job, the migration (64 shots) and the inversion (32 shots,
19 calls) printed the digests of `serial_map_reduce`. The inversion took the model's rms error from 340 to 245 m/s.

## Wrong guesses in the checker

- It expected a cache hit on 300 MB nodes, whose caches cannot hold four drivers' models. It now judges that from 1 GB.
- Without a record of faults, it took a report with no notes for a healthy run. A broken connection may show only as redone work or a second round.
- Random restarts left every node young at the end, so the first 30-minute run passed `nothing_left` with the heap bug
  present. One node is now never restarted.
- It took every metered call to run alone. Two nodes received 1.13 models in a call that began 1 s after the previous driver was
  killed, while nodes still keep a dead driver's job. The extra 8 MiB came in that window, so it was probably that job's, but
  the counters cannot tell: a partition had also just cut off four other nodes. Such calls are no longer judged.
