# Short races in the tests of nodes, launchers, memory and sharing

**Problem.** Two cases of one test of faulty disks timed out at 63 of 64 items in the same CI run, and seven reruns did not show it.

**Method.** About 780 tests ran on five cores, up to 14 at once, with random sleeps of up to 400 ms around system calls. Later passes shuffled the tests and collected garbage more often. One used Debian's Python, and one had no sleeps.

| Test | Rate | Cause | Change |
|---|---|---|---|
| A job does without a faulty disk | 2 of 2 with the order forced, then 0 of 2 | See below | Three items wait for the fault, and no leaf is all zeros. |
| The model crosses a laptop's link once | 5 of 18 with the longest sleeps, then 0 of 21 | A relay that lacks a core for 0.3 s is judged slow. The caller then feeds another node, and sent 29 to 34 MB for a model of 24. | That test's caller blames no link. |
| Items move from a paused zygote | Always, if an earlier test has left a zombie | It read the command line of every descendant of the test's process. | It looks only at its own nodes. |
| Connections are opened ahead; a restart keeps the nodes | By reading | They too asked about processes that could end meanwhile. | The first looks only at its own nodes. The second passes over those that have ended. |
| A signal comes once although `run` is late | Once in five passes | Probably SIGUSR2 overtook the late relay, and the next SIGUSR1 was merged with that relay. This was not reproduced. | A second SIGUSR2 makes the round trip first. |

## The spill that never came

The test held item 5 until the disk had failed. The job's peak has room for ten partials, and with one item held, the last map finds exactly eleven.

Item 0 was all zeros, so it was stored in 64 bytes. If it ended first and took under 50 ms, the next task got items 4 and 5 together. That left ten.
Partials that had yet to be added nearly always caused a spill even so, after 33 to 53 items. Only an idle machine adds them fast enough, and both cases had run at the end of their lane.

With items 5, 21 and 37 held, sixteen or more would wait, and the spill comes after 20 to 25 items. All four cases fail if the node waits for a hung disk, or fails the job on a bad read.

## Wrong guesses

- A slow machine seemed the likely cause of that timeout. Slower items still gave a spill within 31 items.
- Two tests that break `pull_value` failed in every run. The cause was the library that made the sleeps: they fail with it loaded and no sleeps, and pass without it.

## Left as it is

A slow link is judged within 0.3 s, whatever the lag. A wrong verdict costs only bytes, and a longer window would slow the repair of a real slow link.

One paced test of memory reached 1,007 MB of 1,000 once, with the sleeps. Pacing does not wait for a node that sleeps. Without them, 40 runs passed.
