# Tests of nodes, sharing, launchers and memory on a busy machine

**Problem.** CI's host takes up to half the processors. The test of a full Slurm cluster had failed there, and these four folders kept the usual patience of 1.5 s wherever a file could kill a process.

**Method.** Nine or ten tests ran at once on six cores. A script paused one process of each test for 0.3 to 2.2 s, first every 3.5 s and later every 1.3 s. From the second round on it also paused six a second for up to 0.15 s.
pytest's hook for passing asserts logged the margins. That found few of the races below, since a pause seldom meets a short window. Most were found by reading.
A pause of one node just as each job begins found three in 97 tests at once.

## The product

| What | How it showed | Change |
|---|---|---|
| `treefold up` missed a SIGTERM | One hang. A paused process, as after Ctrl-Z, may give the signal to any thread, and that does not wake a main thread which waits for a lock. | It looks four times a second. |
| `status()` gave up on a node after 2 s, whatever the lag, and broke its connection after 1 s | By reading. Dozens of tests take `status()[0]["jobs"]`. | A connected node is awaited while lag explains its silence, as in verdicts. So are stamps, and a drained node's last word. |
| `treefold run` sent a second copy of a signal that had reached its whole group, if its own relay was 0.25 s late | By reading | The first relay within 5 s is matched with it. So a signal to the keeper alone hides one of the same number to `run` in that time. |

## The tests

All four folders now have the [long patience](steady-tests.md#a-long-patience), since a killed node is known by its refusals and not by its silence. Fifteen tests that are about silence or a cut use the fixture `usual_patience`.
Before that, a log had two lost nodes in place of one, and a flood of jobs had a note of silence.

| Test | It passed if | Now | A change that fails it |
|---|---|---|---|
| Nodes are replaced on a full cluster | One node left, Slurm started another, and that took over, all within the 15 s notice of a 1-minute job | The notice is 300 s, and the test cuts the jobs' real limits to 10 and then 5 minutes. It also checks that successors queue first. The simulated Slurm of `tests/core` keeps the real notice. | Both nodes go at once; a node goes a notice early. |
| A day of several users | The adapter had seen a node before the test killed it | It waits for that. | |
| A call of one item goes to one node | Its node answered within 0.1 s | Only a failure brings in the others. | No call gets a crew. |
| A program dies of SIGTERM just before its node | A shell sent the second signal within 0.25 s | It is sent during the worker's pause, whose length is checked. | No pause |
| Wide items make up for their wait | Three items and a new worker took under 3 s | Other items may go first only once that time is over. | The wait is forgotten. |
| Waiting jobs fail with the first | 400 failed within 20 s. The test took up to 35. | The deadline is gone. A job that waits its turn never ends, as before. | |
| Each worker uploads the model once | The second worker started within 1.2 s | The first waits for it. | |
| A job keeps to one model of GPU | Both nodes had named their models before the job's end. It failed once. | Its items wait for that. | |
| Two callers get their own packages | The second node started the caller's Python almost as soon as the first | It waits until both take part. | |
| Scattered pieces are gathered; a balancer leads to another node | Every node answered a first job's question within 1 s | An earlier job asks it. | |
| A table of jobs by priority | The test's own process had pinged within 1.5 s | It reads a table in which no caller is silent. | |
| Three with `free_address` | No other test was given the port | A closed connection holds it for a minute. | |
| Programs count too; fewer items at once; freed memory is given back | The node had a core while items grew | They are [paced](steady-engine-tests.md#items-that-outgrow-a-node). | The node stops no task. The third needs it to ignore its promises too. |

Those three tests of memory never failed on crowded cores, where workers grow slowly. With idle cores, and the node paused for about 60% of the time in slices of up to 0.1 s, 4 of 18 cases failed, and the programs reached 1,093 MB of 800.
Paced, 0 of 24 did.

## Wrong guess

A node that answers late about its libraries seemed able to fail the test of upgrades. With the node paused for 2 s it still passed, so that wait is as it was.

## Left as it is

- The tests with the usual patience fail if the wrong node stalls for 1.5 s at the wrong moment.
- A worker's own SIGTERM still has to be followed by the node's within 1 s, and a requeued job's warning has about 5 s.
- The test of an idle tracer fails under this method, because each pause wakes the tracer. A stolen processor does not.
