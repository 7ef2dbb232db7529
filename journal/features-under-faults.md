# Sections, streams, gateways and `imap` together, under faults

A model that wrote none of these features combined them in ordinary programs, with its own clients and checker, from 06702a7b to 0fa7f8d2.
The scripts were for one use, and are not kept. They ran on the test bed: 1 to 10 nodes, 1 to 4 callers, models of up to 58 MB and images of up to 24 MB.
All shared four cores of a machine at a load of up to 140, so speed was not judged.

## What ran

| Programs | Right results | Faults | Compared with |
|---|---|---|---|
| Windows, dense images, tuples, dicts, lists, users' ops, `accumulate`, `imap` and `submit`, with a model that changes. 192 had a stream, 137 a checkpoint, and 84 both. | 344 | 356 | The contract's tree in plain numpy, from the clients' records |
| Batches that overlap on two shared 3-D streams, among calls that fail or are cancelled | 289 | 56 | That tree, in the client |
| Six rounds of descent in one checkpoint folder, run again from the top after each kill. Some read or write files. 132 calls resumed. | 238 | 165 | The same, and the files |
| `imap` with bad items or a slow loop, lists of up to 300,300 items, and threads of small calls on 10 nodes | 243 | 82 | That tree, or a loop |
| One, three or all of four nodes struck during a streamed job. Some jobs had a short last section, and some callers their own Python. | 135 | 92 | `serial_map_reduce`, or a loop |

Nodes were killed, paused, cut off, drained, slowed and restarted, and packets were damaged or reset. Callers were paused, cut off, and killed 86 times.
All but the fourth row also ran through a gateway, which the first three killed too.

| Promise | Outcome |
|---|---|
| The bits of the tree | No result differed. With a left fold in the tree's place, the checker rejected 6 of one run's 18 values. |
| The whole result, or a named error | No short result. `imap` yielded all values before the first bad item, and then raised its error. |
| Inputs cross once a node | In the first row's reports, no node received more than the model. In the last row's jobs without faults, the kernel counted 0.83 to 0.87 models out of the caller, after compression. One had 1.19; it had a checkpoint and an op that only workers merge, so the rest is probably operands. |
| It finishes while one node survives | No hang. One job met its `timeout` of 70 s, since all nodes got SIGTERM and the script started another only after their minute of waiting. |
| What is reported as saved is resumed | Broken once: see below. |

## What it found

1. **A cut of a few seconds made a checkpoint unusable.** Each item wrote one file. A node finished an item while it was cut off, and another repeated it and wrote the same bytes.
   The first came back and counted. The repeat was stopped, so it never reported its write, and the counted version had no digest. Every restart raised `InputChanged`.
   A script that forces this order failed 4 times of 4, and the release resumed 2 of 2. Since 2324b539 it resumes 2 of 2, and 140 calls that write files passed under 86 faults.
2. **A stopped task could fail its job on a healthy node.** `is_foreseen` looked up the reservation of a worker that was ending, and raised `KeyError`.
   No caller got an error, so only the nodes' logs showed it. Since 557691a9 the same programs have left no traceback.

## Not tried

`--adapt` and Slurm, power cuts and full disks, nodes of different kinds, another version of Python, GPUs, inputs of the main job's size, and any run over six minutes.

## Every kind of call, up to f7149705

Another model that wrote none of the code recorded `map_reduce`, `submit`, `checkpoint=`, `stream`, `persist`, `imap`, `out=` and `accumulate`, and judged the records with plain numpy.
Four callers shared five nodes at 500 Mbit/s, and a fifth had three nodes on its loopback, all on six cores. Among the calls were sweeps, whole values of 26 MB, images of 210 MB,
and sums of 786 MB into Zarr on nodes of 500 to 700 MB, which spilled. The faults were those above without a gateway, and links of 1 to 20 Mbit/s.

| Code | Minutes of faults | Calls | Faults | Broken promises |
|---|---|---|---|---|
| 024396c2, 43488f82 and 9735f090 | 9 | 951 | 211 | 0 |
| 1cffb375 | 7 | 992 | 188 | 0 |
| f7149705 | 8.5 | 1,215 | 245 | 0 |

Beside the contract's four promises it checked `imap`'s order, that attempts do not overlap, that saved items resume and their files are whole, that a failed call leaves its target alone,
and that `rebalance=False` gives one partial a node. Inputs' bytes were counted by the reports. With a tree that splits in the middle, it rejected 227 of one run's 571 values.
Without faults, 306 sparse reductions under seven ops also had the tree's bits.

A script of three rounds that reads its items' output was killed at four points, for each of eleven ways to write. Of the 44 restarts, 28 gave an uninterrupted run's answer and 12 were refused.
Four saw later rounds' output with no error, as a plain loop that is run again would. Two of those had a SQLite table, and started afresh.
The other two had resumed, and then listed a folder that all rounds share. That is open: `tests/known_bugs/checkpoints/resumed_round_finds_later_rounds_files.py`.

Not tried: full or faulty disks, file systems without extended attributes, and a crawl of the two minutes after which the driver feeds a node.
