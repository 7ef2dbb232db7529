# Short races in the tests of faults and of the wire

**Problem.** CI refused the test that survivors share a killed node's items. Other tests might rest on what the driver has measured in the same way.

**Method.** The 754 tests ran once with random sleeps around system calls, 14 at once on five cores. About 1,400 further runs repeated most files, also in random order, with sleeps of up to 0.4 s, or with frequent switches of threads.

| Test | Failed | Cause | Change | Failed after |
|---|---|---|---|---|
| Survivors share a killed node's items | Once in CI, and 0 of 48 here. 6 of 8 with the survivors' times told 0.3 s late | Nodes reach the gate in 80 ms, and report every 150 ms. Items that no survivor has timed are taken for 1 ms, which is not worth a further piece. | The kill waits until the driver has each node's pace. | 0 of 8 |
| A node is lost with values that the caller has no room for | 2 of 6 hung | Nodes map 4 s of work ahead of the loop. The test waited for item 101, and slow workers stopped after 89 or 98 items. | The driver may deal all the items ahead. Memory limits it as before. | 0 of 30, with 11 at once |
| A job ends on nodes that live shorter than it | 8 of 8, with sleeps of up to 0.4 s | [Lag](overload.md#patience-by-lag) excused dead nodes for up to 17 s, and one dies every 5 s. | Lag excuses no node that the test has powered off. | 0 of 8 |
| Stand-ins of `None` leave a round striped | 2 of 2, with one node's answer 1.6 s late | A first job is dealt without that node. | The caller meets both nodes first. | 0 of 6 |
| A leaving node hands persisted values over, and three others that await a process's end | 1 of 5 | The process was reaped between two questions about it, and the second raised. | They ask once. | 0 of 8 |

CI's failure was not seen again by chance, so its cause is inferred. In the logged runs the driver had often heard of no item from one node, and once from two of the four.

## Left as it is

- **The product** may not end a job whose nodes die more often than lag excuses a silence. It rightly cannot tell those from overloaded ones.
- Two tests whose jobs have to reach some point within a `timeout` of 8 or 12 s each failed once, with 14 tests on five cores. Workers run at a lower priority, so they starve first.
- A wait for a stream is no item's cost, so a test wants each under 1 s. One took 1.3 s in 1 of 4 runs, with sleeps of up to 0.4 s.

## Wrong guesses

- *The lost items are too short for sharing to pay.* Timed items take at least 20 ms, and a piece 5 ms.
- *A worker can hang before its fence.* Two tests of leases waited in vain from the same second on, and 100 further runs passed. The shell that had started them ended just then. The likely cause is the kernel's SIGCONT to an orphaned group, which would wake their paused nodes. In CI each process of tests has its own session.
- *The rate of a striped round has a margin of only 0.3%.* The test looks before the driver does, with the same clock, so it cannot see more.
