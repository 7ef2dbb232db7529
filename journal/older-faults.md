# Older faults that had no script

What became of those that this journal had left open or unexplained at b040fc4. Simulated figures are in simulated seconds.

| | Fault | Outcome |
|---|---|---|
| K21 | Idle connections leave no room for a worker | Reproduced and [mended](bugs/idle-connections-kept-a-worker-out.md) for `ulimit -n`. They hold no thread. |
| K21 | An exception in `Scheduler.decide` or a chore stops the node | **Kept.** The ledger may be half changed, and a node that went on could give wrong bytes. No trigger is known: 132 calls with extreme options, each beside another job, stopped no node, and the simulator counts any exception as a failure. |
| K23 | A striped round stands still after damaged packets | Not reproduced. 40 simulated rounds, each with a pause and 20 resets, lost no time beyond the pause. The simulator lacks the threads of the deadlock that db763c4 mended, which `test_lost_chunks_are_sent_again_while_the_flow_is_held_back` sets up. |
| K24 | A driver with short jobs ignores a restarted node | Gone. After 33 s without power on the test bed, a driver with jobs of 0.4 s used the node again 1.4 s after its start (one run). |
| K25 | `OutOfMemory` with a tiny `$TMPDIR`, under load | Gone: `tiny_tmpdir` passed three times of three at a load of about 40. |
| K26 | Several partials a node with `rebalance=False` | After a kill the contract allows that. In 40 simulated jobs with a kill and a slow node, no node had over two. The soak's one healthy case left no record, and its check is strict again. |
| K27 | `growing_results` | Gone: it passed three times of three. |
| K27 | `broadcast_kill_shared_unevenly` | **Still fails,** as at b040fc4: each in 6 of 12 calls, side by side under load. After a kill in the broadcast some node has three to six partials, and not two. That is a repair, which the contract allows, and the jobs lost at most 1.2 s. |
| K28 | A quarter of the nodes pause in turns of 2 s | **Reproduced,** in the simulator: a job of 2.4 s takes 19 s, with the right result. A striped round needs all its nodes at once. Another kind of round would be speed work. |
| K28 | A flapping node is found late on an overloaded machine | **Kept.** A lapse that lag explains is no evidence: [false silences](overload.md#patience-by-lag) cost more. It costs time only. |
| K28 | A destroyed machine gets a gray one's note | **Kept.** One that dies while it owes an echo looks just like one whose echo is lost, and the note says only what was seen. The 12 notes of silence on 300 machines cannot be traced on one. |
| K29 | A very wrong `costs` leaves nodes idle for minutes | Gone. With four kinds of wrong hint, on 8 simulated nodes, 9,000 short items took at most 1.08 times the ideal, and 200 long ones 1.27. |
| K31 | A dead only seed freezes the member list | Gone: members meet at a successor (`test_a_node_that_joins_one_whose_seed_is_gone_becomes_known_to_all`). |
| K31 | A driver that is killed while cut off leaves its job for a day | **Kept.** No node can tell it from one that will be back. Its memory goes to disk when others need it. |
| K31 | An heir never frees inherited pieces, and leaving gains nothing on a slow link | **Kept.** They count against `--memory` and go to disk. Both cost time only. |
| K31 | An item of a long list that cannot travel raises only in mid-job | **Kept,** and the manual says so. The error names the item. To find it sooner would pickle the whole list before the first item starts. |
| K31 | srun 26.05 may not end | Slurm's own. The launcher kills it after 10 s. |
