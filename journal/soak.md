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
- **The checker is tested** with 56 planted violations, each of which must break its own promise and no other.

## Impure functions, small nodes and shares

After 874b21c the engine gained paths that no job of the soak took: its models were noise, its partials under 8 MB, its functions pure, its
lists short, and its nodes roomy. Each is now drawn, and the checker prints how many results had it, so that a path that was never taken shows.

| Added | How it is judged | Why that way |
|---|---|---|
| Unseeded draws | Each attempt adds one draw to the high half of every cell. The low half is compared with the tree, and the high halves with each other. | No reference can know the draws, yet a dropped item must still show. |
| An impure `fn` | Every item depends on a captured count, so the call must be refused. | The check of `fn` is a sample. With a dependence that few items show, a miss would be no broken promise. |
| A work array that `fn` returns | The tree's bits, and a warning if and only if it is not in `scratch=` | Warnings come from any thread, so the variable is named after the job's seed. |
| Lists of up to 17,000 records | One word is edited in place between calls, and all are inverted while submitted jobs run. | Pages are pickled late and cached on nodes, so a stale one is the likely fault. |
| Every fourth node has 250 MB | The kernel's figures every 50 ms | With all nodes small, cache hits could not be judged. The small ones had partials on disk in 12 to 23% of all seconds, and no node passed 91% of `--memory`. |
| Six drivers, racks, models that compress, hints, partials of up to 20 MB | The old checks | |

Arrays now repeat after 65,537 elements, a prime, since the checker would otherwise spend minutes on drawing dense partials. At first every item of a long
list wrote a temporary file. A job with `rebalance=False` that had fallen to one survivor then took 83 s, nearly all in those files, so now one in 16 does.

No run had a wrong bit, a hang or a node beyond its memory. These are the other findings, on a machine with a load of 30 to 70:

| Finding | How it showed | Outcome |
|---|---|---|
| With three or more callers and no fault, the driver sent up to 3.0 models | `driver_link_spared`, 41 of 132 healthy calls | Nodes that first turned the job away pulled from the driver, though others had the model. They now pull from ready nodes. One that comes before any is ready still costs half a model: 30 of 120 calls sent 1.0 to 2.0. |
| A 1% edit of 16 MiB sent 6.5% | `only_changes_travel`, 27 of 184 | The least block had grown to 512 KiB. Fixed. |
| A timeout inside a generator did not say how far it had got | `errors_explain`, 5 of 68 | Fixed |
| A sum with an unlisted work array went whole, and the report blamed `op` | `striped_if_elementwise`, 4 of 37 such calls | The check of `fn` needs two nodes' partials in one worker. That stays, and the report says so. |
| A node that joined at a job's end was said to be of another kind | By reading the notes: 3 of 475 calls | The note is mended. |
| With a wrong hint, 9,000 short items ran on one worker for 9 s beside seven ready nodes | By reading the slowest call | A hint may cost time, so no promise broke. |

Checks that changed with the engine, or were wrong:

- The cache's bound is now a quarter for each caller, as the manual says. With six callers that bounds nothing, so it bites only in the last part of a soak.
- Calls in which a node waited used to be left out of `driver_link_spared`. They are now held to half a model more for each such node.
- The driver's count of partials now includes the padding of stripes to 64 bytes, and a long list may be gathered.
- `only_changes_travel` allowed 64 KiB for code, and the soak's own modules outgrew that. It now allows exactly what is not the model.
- A killed driver's job is now kept, idle, for as long as it had run. The check missed that change in the manual, and accused two jobs that had run for 22 s.
  Its first mending could also shorten the limit, when the driver later died in a call of the same size, and accused one more.

| Commit | Minutes | Load | Calls | Results, and those that a fault hit | Faults | Verdict by today's checker |
|---|---|---|---|---|---|---|
| 4fc8b0c, seed 84207 | 30 | 8 to 160 | 4,803 | 3,622 and 1,171 | 303 | **Failed** `attempts_never_overlap` in 1 of 31,434 cases. The other 31 checks passed. |
| 037e69a, seed 90311 | 10 | 9 to 74 | 1,848 | 1,407 and 360 | 82 | Passed |

**The overlap.** The check of `fn` may map items again inside a round's merge. A sick node crashed there and was set aside, but stayed in
the round. It tried the merge 33 times, and so began item 0 while another node was mapping it. Three local nodes showed that in 3 of 3 tries, with 14 crashes and 8 or 9
overlaps each. 037e69a holds such a merge, and the same program then had 5 crashes and no overlap. The soak met the case once in 30 minutes, so
that program, and not the ten minutes that followed, is the evidence for the fix. Neither run was on separate machines.

With six callers, some node turns away about 96% of the jobs at first, which excuses them from `one_partial`. Of 39 healthy calls with
`rebalance=False`, 29 still had one partial a node, and the rest up to four.

## Overlapping attempts and sick nodes

Two copies of one item that share a scratch file give a wrong sum, and two nodes with a bad library ended a job. The soak passed
all the while: its items left no trace, and its bad items failed on every node. Workers now record each attempt.

A killed attempt writes no end, and the loser of a race is always killed. The ways to bound it:

| Its end is taken to be | Effect |
|---|---|
| Its start plus the item's length | Accuses an engine that stops an item and then moves it, as it should. |
| Its start | Sound, but blind whenever the earlier copy is the one that is killed. |
| **Its last pulse, written every 50 ms** | Sound, and misses at most 50 ms. |

Only the pulse was built. A fault excuses an overlap only if it was on one of the two nodes or the driver, and came first.
Crashing and raising nodes excuse none, since they answer. Ordinary items are too short to be raced, so one job in 25 has one of 3 s.

At b4e9fce, before the table of attempts, `python -m soak --minutes 2.5 --seed 1` broke both new promises: 8 of 396 repeated
items overlapped with no excuse, and 60 of 132 calls that met a fault in workers ended with that fault's error.
With the table, three runs of four minutes kept every promise (at 5c8f83f, 5753f05 and d24bf06; the second drew only the new faults).
They had 1,876 calls. The slowest were jobs with `rebalance=False` that had fallen to one survivor, and jobs beside a node that
receives no large packets: it seems to return when it is dialled again, and is given back its items for about 4.6 s.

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
| 9cc6e4d | 31 | 8 | 6,972 | 332 | **Failed** `crash_tried_twice` in 1 of 62 cases; the other 25 checks passed. See [the last run](#the-last-run). |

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
  killed, while nodes still keep a dead driver's job. Skipping all such calls was too wide: see below.
- Any fault anywhere excused a job that a node kept too long. That hid a mistake: a job that began while `status()` was
  waiting was matched to an older call, and seemed to be held for up to 216 s. Now only a fault that could be in the way counts.

## A dead driver's bytes

The two nodes with 1.13 models had been cut off while the dead driver's job was broadcast. To test whether that explains it, we cut
off 4 of 8 nodes, started a job, killed its driver and healed the network, with no other job running.

| Case | Runs | Bytes that arrived more than 0.6 s after the kill |
|---|---|---|
| As described | 6 | In 4 runs, 16 to 60 MiB at nodes that had been cut off, until 2.4 s after the kill. At most 0.2 MiB at the others. |
| No node cut off | 2 | None |

The old call's other fault, a partition in mid-broadcast, gave at most 1.005 models by itself (2 runs). So a dead job does move such
bytes, but only to nodes that lack its model. The checker now skips no call, and allows a node just what it lacked.
The old rule skipped 5 of 82 metered calls at c240b66, and would skip 8 of 77 at 9cc6e4d. The allowance applies to 2 and 3 calls,
and only those two nodes needed it. Restarted nodes, which were skipped too, get 1.1 models for each life.

## The last run

`python -m soak --minutes 31 --seed 905117` at 9cc6e4d, judged by the checker of c4632dd. There were 27 drivers, and 22 or 23 of
each of 15 faults. Of 6,972 calls, 5,559 gave a result, 850 of those after a fault hit them, and 1,323 were healthy. Another
1,390 ended in the error or cancel that they were drawn for, and 23 died with their driver. The longest took 17.6 s. No log has a traceback.

**The violation.** An item that has killed two workers gets its last try on another node. The first node, now idle, could steal it back
or race it, and the third crash there failed the job. With an item that crashes on one of two nodes only, the job failed beside
a healthy node in 9 of 9 tries, which breaks the fourth promise. The fault test had missed it by passing `rebalance=False`.
The record of 03e38ea also breaks today's check, in 1 of 63 cases. After the fix in d87ce22, 9 of 9 tries gave the result.
**No long soak has run on the fix**, nor on the three other changes to the engine between 9cc6e4d and it.

**Excuses used.** Seven jobs were listed 11 to 12 s after their end, with a fault in the way. No call needed the excuses for a
dead driver's bytes (the most at a node that was not restarted was 1.012 models), killed workers, a slow refusal or waiting for memory.
A driver that is killed while its connection is broken looks cut off, so that node keeps its job for a day; one did at 03e38ea.

## The bound on the driver's bytes when relays are lost

fcb03a8 replaced a fault test's bound of 1.5 models on all that the driver sends with 1.1 on what it sends to survivors. Logging each chunk showed
that the old bound was unsound: up to 0.415 models were resends that no live node had, and the total reached 1.455. But the new
one was looser, since survivors get as little as 0.22 models from the driver. d87ce22 adds a bound of 1.1 models plus the victims' leads.

| Engine | Runs that fail the old bound | The survivors' bound | A bound with leads |
|---|---|---|---|
| Unchanged | 0 of 165 | 0 of 165 | 0 of 60 |
| Every node falls back on the driver after the third loss | 15 of 18 | 14 of 18 | 7 of 9 |
| A lost relay's children fall back | 34 of 36 | 20 of 36 | 11 of 12 |
| One node falls back, in one tree | 22 of 36 | 9 of 36 | 11 of 12 |

If every node falls back from the first loss, the test fails earlier, waiting for a relay (6 of 6).

## A wait for cores

A one-minute soak on a loaded machine failed `one_partial` in one call, and four more passed. Its record was lost, so the cause is a guess: the contract lets items leave a node whose cores other jobs hold for 2 s,
and the check knew only of waits for memory. The first mend excused any call in which a node reported 2 s of waiting for other jobs. That was too wide. The report sums over workers and over
the whole job, so a node that merely shared its cores counted too: 65 of 168 healthy calls with `rebalance=False` in one soak. Now the attempts' own record must also show 2 s in which that node ran none of the job's items.

The older excuse is wider still. In 166 of those 168 calls some node had turned the job away, as it must with six drivers on eight nodes, and 22 of the 166 had further partials.
We found no sound bound on how many a span that is shared out may make. So the check rests mainly on the lone driver at the end of a soak, and on `tests/test_wire_bytes.py`.

## A lost span that one node takes

The test of repairs was changed to accept that, after the map, the holder of the sibling span takes all of a lost node's items. That is right for its items, which cost nothing, but it left no test that costly ones are still shared.
With the engine changed always to prefer the sibling's holder, all six cases in the round passed. A new test loses 6 s of items in the round, and fails on that engine.

## On separate machines

Eight nodes and six drivers ran on 11 virtual machines for 10 minutes, with the machines' own faults: power losses, kills, partitions in one and both directions, paused drivers and crashing workers.
The two checks that need the kernel's samples were not tried there.

| Commit | Calls | Results | Hit by a fault | Faults | Verdict |
|---|---|---|---|---|---|
| ec3671a | 2,389 | 1,801 | 278 | 28 | Every promise kept. The checker refused "its iterator had yielded 1 item" three times, since it wanted the plural; that was its own mistake. |

Idle nodes ended with 15 to 23 descriptors, so the half-open connections of [the first such run](separate-machines.md#the-soak) are gone.

## Checkpoints, drains and `on_error`

One driver now saves every job. When it is killed, the next repeats the same call from a note in the folder, and must resume all that had been reported as saved. Giving a share of all jobs a checkpoint
would have put a kill between two saves only a few times in half an hour. A tenth of the plain jobs have a bad item and a stand-in that depends on the item, so a good item that is replaced changes the bits. Nodes are drained, which excuses no overlap.

The first two minutes found a break of the third promise. A job with a checkpoint runs in stages. A 250 MB node that six callers shared dropped the model between two of them, and received 11.2 MB of a 5.1 MB model in one call.
Seven more minutes had 4 such cases, and 6 on nodes that had restarted. Nodes now keep a call's inputs from one stage to the next.

## The last runs

| Commit | Where | Minutes | Calls | Results | Hit by a fault | Verdict |
|---|---|---|---|---|---|---|
| a6264a3 | One machine, `--seed 611130` | 30 | 4,003 | 2,971 | 868 | **Failed**: a stall and an overlap, below. Every result had the right bits. |
| 78c5ac1 | One machine, `--seed 611205` | 12 | 1,793 | 1,392 | 361 | Failed two checks that were wrong. The same record passes the mended ones. |
| 78c5ac1 | 11 machines, 30 faults | 10 | 1,978 | 1,504 | 257 | Passed |

The two wrong checks: a job that resumed all its items needs no partial; and a checkpointed call's report sums a node's bytes over its restarts, which the third promise allows.
Both cases of the second were nodes in a restart loop. The mended check still fails the record from before the inputs were kept. Only 4 calls at 78c5ac1 resumed after a kill.

**Neither finding at a6264a3 is mended, and no 30-minute soak has run since.** A seed fixes the jobs and faults but not their timing, so `python -m soak --minutes 30 --seed 611130` at that commit may not show them again.

**A call had not ended after 444 s.** It had 17,000 records of 100 words, wrong `costs`, a whole `op` and a 16 MiB model, and met about 40 faults. For its last three minutes it ran alone with no fault in force.
Each node that had its work answered nobody for 10 to 130 s at a time, so the items were shared out again, to nodes that then went silent too. Idle nodes answered throughout. A 250 MB node grew to 312 MB meanwhile,
three others cached more than a quarter of their memory, and one still listed the job at the end. The machine's load was about 200, but the caller's own half-second ticks were never more than 0.7 s apart.
We suspect the node's loop, with thousands of scattered pieces. The same job on 8 local nodes takes 1.1 s without `costs` and 2.8 s with them. Pausing 3 to 7 of those nodes every 3.5 s gave up to 233 pieces and 166 threads on a node, but no silence.

**Item 0 ran on two nodes at once**, for 34 ms, with no fault on them or their driver: 1 of 25,339 items that were begun twice. Its `fn` returned a work array, so it was being checked, and item 20 of that job crashed its workers.
The check of `fn` maps items again, and is the likely source. That call ended with the right error.

## Requests and faults from the correctness round

Every seed has resets in mid-page, a SIGTERM that reaches workers, rising priorities, Ctrl-C and a changed input of a checkpoint. From seed 1,000,000 on, so that lower ones keep their workloads,
items write a file each or lines to a file that stays open, a node loses the mount of one item in five, and a cleaner empties `$TMPDIR`.

The soak still cannot see a disk that refuses or loses writes, a damaged checkpoint, `speculate=True`, nodes of other kinds or at new addresses, launchers, or most kinds of user code. Each needs its own excuses in the checker, and has its own tests.

## Persisted values, streams and out=

These are drawn from seed 3,000,000 on, so the short soak keeps its workload: 3,000 specs were the same before and after. A chain outlasts its driver's calls, since a loss matters most long after a value was made.
The code for them is in files that ordinary jobs do not ship. When it was in `jobs.py`, a metered job's code passed the 64 KiB that `within_memory` allows it. That left 1.5 kB, or 4.5 kB in the short soak, and each character of the tree's path took 24 bytes.
Workers now get no `jobs.py`, so the short soak has 15 kB to spare under the same allowance.

All runs had three cores, which other tests shared, on a machine with a load average of 100 to 170. No result, fetched value or target was wrong.

| Seed | Minutes, nodes, drivers | Results | Links | Repairs seen | Targets | Broken |
|---|---|---|---|---|---|---|
| 3000000 | 2, 4, 2 | 48 | 26 | 2 | 15 | The 64 KiB above |
| 3000001 | 11, 4, 4 | 141 | 91 | 22 | 44 | `chains_are_freed`, `impure_fn_is_caught`, `no_hang` once, `goes_on_without_the_lost` three times |
| 3000002 | 9, 5, 2 | 68 | 29 | 34 | 15 | `impure_fn_is_caught`, `no_hang` once |

- `chains_are_freed`: that run still had the cycle that kept a dropped handle. The next did not, and kept the promise.
- `impure_fn_is_caught`: under `imap` the error named a path through our own wrapper, and so ended one step short of the variable. That is mended.
- `no_hang` and `goes_on_without_the_lost` are [traced below](#why-the-two-checks-of-time-broke).

### Thirty minutes

`python -m soak --minutes 30 --seed 3000003 --nodes 6 --drivers 4` at bcbcbc24 **failed**, in its one run. It had six cores, which other tests and the simulator shared. The machine's load was 20 to 188.

| Calls | Results | Hit by a fault | Faults | Links | Repairs seen | Streams | Targets |
|---|---|---|---|---|---|---|---|
| 816 | 627 | 370 | 189 | 445 | 305 | 172 | 211 |

`no_hang` broke in 1 of 833 cases, and `goes_on_without_the_lost` in 1 of 8. The other 37 checks were all tried, and kept. No result, fetched value or target was wrong, and every call whose driver lived ended.

### Why the two checks of time broke

| Seed | Break | Cause | Evidence |
|---|---|---|---|
| 2000000 | `no_hang`: `WorkerCrashed` after 168 s | The engine: [no node on which the item had crashed was probed](bugs/crashing-item-visited-every-idle-node.md), which is mended. We had guessed at the minute's wait for a restart. | 64 tries of 3 s or less, one after another. The simulator shows the same. |
| 3000003 | `no_hang`: 133 s, 67 with no fault | The engine: [a repair starts again](long-repairs.md) when its nodes are lost. | 3,946 maps for 38 values of 50 links |
| 3000001 | `no_hang`: 179 s | `rebalance=False`, as documented. Three of four nodes turned the job away at first, so all its 80 core-seconds stayed on the fourth. | It had 83 of that node's 358 worker-seconds, and three other callers had 266. A fair quarter needs 160 s, so the limit of 150 s can break on an idle machine too. |
| 3000002 | `no_hang`: 90 s | Too little processor time | Items of 4 ms took 47 ms, evenly on all nodes. The same call, with no faults, took 10 s and 28 processor-seconds on three cores, and gave the same bits. |
| 3000001 | `goes_on_without_the_lost`, under `gray-in` | The check ignored links. | Today's checker passes that case. |
| 3000001 | The same twice, in one episode | The jobs went on, but none that the check counts ended in those 10 s. | One job made 52 attempts on the nodes that were left, and ended 0.5 s late. Another ended in time, but had begun before the fault and lost nothing. |
| 3000003 | The same, with five of six nodes killed | Likewise: four callers shared two workers. | Both jobs kept mapping, and a link that had begun 2 s before the kill ended 6 s after it. |
| 1, the short soak | The same, under `gray-in` | Probably [lag, which excuses a time-out](bugs/slight-lag-doubled-the-wait-for-a-gray-node.md); the record has no lags. The drivers started late, so their first broadcasts met the gray node. | Healthy nodes waited 7.4 s for the inputs. In the simulator such a job takes 3.6 s with no lag, 4.4 s if each node lags by 40 ms, and 8.4 s at 60 ms. |

No check was changed. `goes_on_without_the_lost` takes the end of a job as its only sign of progress, so it will accuse again when the survivors have more than 10 s of work.
The short soak has no churn, chains or long jobs. Of these causes only the lack of processor time and the lag can reach it.

[Later runs](soak-after-a-loss.md) account for the seconds after a loss.
