# Short races in the tests of checkpoints and stores

**Problem.** A checkpoint test failed in CI because two workers rewrote one flag file at the same instant.

**Method.** The tests of checkpoints, stores and `treefold submit` ran on five cores, with short sleeps around system calls, late tasks,
pauses in the tracer, and a thread switch every 10 µs. A patched driver listed each path that two tasks of one call had written.

| Test | Failed | Cause | Change |
|---|---|---|---|
| An output folder that another has made a moment later | 4% plain, 30% with aligned opens | Workers that cut one empty file together take each other for a [repeat that has torn it](files-that-items-left.md#a-repeat-that-is-paused), so the restart began afresh. | Each item has its own flag. |
| A file that the open makes | 1 of 24 with aligned opens | The same, with `O_CREAT`. | One worker maps all the items. |
| An unfinished call misses its markers | 1 of 3 with sleeps | The killed script's job was still running, and made a folder again that the test had just moved. | It waits until the nodes have no job. |
| Progress and the report are the whole call's | 1 of 2 with sleeps | If the checkpoint's folder takes half a second, an update comes before the items are counted, and has `items=0`. | Such an update's count is not compared. |
| Two handles of one target | 38 of 40 with quick thread switches, and 0 of 40 afterwards | fsspec's `memory://` goes through its dict in one of zarr's threads while another adds to it. | The test gives it a dict that is copied for that. |

The other paths that several workers write are appended to, filled in place, replaced by a rename, or SQLite's log, or the test expects no resume. None of those failed.

## Left as it is

A job whose items all empty or make one file at the same instant can lose its resume. To excuse every empty file would also excuse one that a repeat has emptied before the task's first `close`.

## Wrong guesses

| Guess | What it was |
|---|---|
| A test of saved images hung because an early item was queued behind those at its gate. A version with one gated item was written, and taken out. | `tracemalloc` takes a lock for each allocation, and the sleeps at that lock all but stopped the caller. `py-spy dump --native` showed it. 23 trials with tasks stalled for up to 9 s gave one slow run, and no item left behind the gate. |
| Five tests of variables had found an unsteady input. | The library that adds the sleeps calls `getenv`, so any variable counted. They pass with it under a `site-packages` folder. |
| Ten jobs that share a folder had hung. | They were still saving, slowly, under sleeps of up to 0.4 s. |
| Pauses in the tracer would raise the first test's rate. | It failed in none of 44 runs on overloaded cores, with those or with aligned opens. So a clean run under load says little about a race that needs the same instant. |
