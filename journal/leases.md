# No lease, no overwriting

The rule has since been [inverted](no-lease-no-change.md): what this page lets through without a lease now waits too.

## The problem

A node that is silent for 1.5 s loses its items, but may only be paused or cut off. Its attempt could later empty a file that another attempt had finished, or that the script had written since.
A repeat of a finished item could empty the file and then fail. Scripts showed both with no error.

## The rule

An item changes a file that holds data only under a lease. The driver returns the node's own clock from its last report in each ping and order, and the lease runs for 1.5 s from that reading. No clocks are compared.
Workers check it against `CLOCK_BOOTTIME`, since the monotonic clock stands still in a suspended machine. A repeat copies what it empties, and the copy is put back if it fails.

## Who sees compiled code's writes

| Option | Result |
|---|---|
| Trace every worker from birth, with a seccomp filter (the prototype) | Passed twelve scripts. 0.3 ms a written file and 30 ms a first call. A filter cannot be taken off: four tests broke, as programs lost setuid rights and debuggers. In a whole test run, a third of the machine spun on one kernel lock. |
| Trace only once a job is seen to write (reasoned) | A job of one wave, with a compiled writer, is never covered. |
| Stop workers when the lease lapses (reasoned) | A pure job would stand idle while its caller is paused. |
| A timer's signal, or a handler of `SIGCONT` (reasoned) | It cuts sleeps short in pure code, and holds one thread only. |
| `LD_PRELOAD` around `open` (reasoned) | It needs no `ptrace`, but misses files that are open already, static programs and direct calls. |
| **A tracer with no filter, until the job is shown to write nothing** | Chosen. |

Under a lease the tracer lets every call pass unseen. It stops at calls only once the lease has lapsed, and in a repeat. So it can let go, and it also holds writes to files that are open already, which the prototype did not.
It begins 0.1 s into a job. Until then it is a bare Python that has loaded nothing, and it ends after 10 s of short calls. Python's own calls are held by an audit hook, which is added at the first open for writing, since any hook slows `id`.

A pure job thus pays for one dormant process a worker, and for a tracer during its first items if those are long. A lone local node has neither.

On a loaded machine with one worker, a small pure call took 42 and 46 ms at best, against 49 and 42 ms before. The node used 89 MB against 84 and 87. No quiet machine was timed.

## Wrong guesses

- *Pings are enough.* A job has no lease until its first report has been answered. Small calls that overwrite took 241 and 287 ms, against 65 and 78 ms before. A node now asks for orders when a worker depends on the lease, and in its first report if one has waited lately.
- *A repeat whose lease has once lapsed is a zombie.* A ping comes 1.15 s after the report that it answers at worst, so load alone can cause a lapse. Only a worker that is being ended, or whose item `imap` has yielded, gets no renewal.
- *Hold every write without a lease.* A job that streams new files would stop when its caller is paused. The tracer notes open files' sizes and times as the lease lapses, and lets an item go on while nobody else changes them. After a pause it has no such note, and holds them.
- *The node puts copies back.* A slow disk would stop its loop. A fork of the zygote does, before the worker counts as ended.
- *Always put the copy back.* That would undo other items' updates of a shared file. Only a file that is shorter goes back, and for any other difference the item is mapped once more.

## What a tester found

Two clusters of three nodes ran 36 rounds of eight kinds of writer under random faults, and no file was wrong. Aimed scripts showed three more wrong guesses.

- *An append overwrites nothing.* An item wrote a header with `"w"` and rows with `"a"`. Once it was cut off, its rows and the repeat's alternated in one file. Now it needs a lease to append to a file that it began. Nobody sees what a program begins under the lease, so all of a program's appends need one.
  An item that only removes its file first needed [a rule of its own](#items-that-remove-their-file-and-append).
- *Waiting harms nobody.* A cut-off item took the lock of a shared file, and then waited for a lease while it held that. The job timed out at 40 s, where e7ff702b took 7 s. Now the lock itself waits. One that is held as the lease lapses still stops the job, as a paused node's always has.
  To let its holder write would be unsafe, since the lock may guard something else. To kill it would spend the item's retries on a paused caller.
- *A shorter file has been cut short.* Items struck themselves off a list under a lock, and a failed repeat put the old list back. A file that the repeat had read now goes back only if it is empty.

## Items that remove their file and append

A cut-off attempt's rows alternated with its repeat's. Its first attempt may find nothing to remove, and then looks just like an item that adds to a shared log.

| Option | Result |
|---|---|
| Note each removal, even one that fails (reasoned) | It misses `if exists: remove`, the commonest form. |
| Note that the item's append made the file (reasoned) | It misses an item that is cut off before its first row. |
| Hold all appends (reasoned) | Every job that logs would stop while its caller is paused. |
| The repeat marks the file (reasoned) | It needs extended attributes, and there may be no file yet to mark. |
| **Without a lease, append only to a file that is older than the task or than the last renewal** | Chosen. |

If such a file is the item's own, the repeat has yet to remove it, and the late rows go with it. The open descriptor is judged, so no pause can come between the check and the open.
A repeat begins at least 1.5 s after the renewal, which is the room for a file server's clock. Where no birth time is told, the ctime stands in, which can only hold more.
Under a lease the rule costs one reading of the clock for each open. An item that makes a file by appending now waits for a paused caller. Without a tracer only `open` is held, and not `os.open`.

One of 43 runs of its test with a compiled writer failed. Reading the tracer showed a hole that fits: one that was up before a job's first lease already counted as stopping at every call, so it did not interrupt the threads that it then seized.
They ran unseen if no lease ever came. They are now interrupted. The failed run left no record that proves this cause, and a tracer that is starved of processor time would look the same.

## `treefold.output`

Hadoop's commit as the default was rejected: an item's own programs would read the old file, and locks would split. So it is explicit.
Each attempt has a folder of its own, so the file keeps its whole name and `glob` finds no draft. A lock tells a dead attempt's folder from a live one's. Folders are refused, since NFS cannot swap two in one step.

## A tracer that is late, or too keen

Three tests failed on a fast machine, and on no slow one.

| Sign | Cause | Change |
|---|---|---|
| A cached function's 20,000 reads stopped up to 16,000 times in a repeated call, and took 0.3 to 1.0 s | A tracer stops at every call while there is no lease, and a local node asks for none. So that lasted until the next ping. | A local node's tracer needs no lease, except for a checkpoint. The reads take 0.03 s. |
| A cut-off attempt never came to the fence | Not reproduced in 40 runs. With its tracer paused it does happen: Python's own calls left the lease to the tracer, which had yet to see it lapse. | Python's `open` for writing first makes the tracer look. Compiled writers still depend on a prompt tracer. |
| An earlier run's worker was not held | By reading: a restart within 1.5 s writes a hard-linked file while the old lease lasts. The restart then names the damage, and does not prevent it. | The test waits for the lease to lapse, and so no longer meets that case. |

## Builds

A library's data used to be unknown once its file was replaced. A second map of its first page, grown by `mremap`, shows the old file whole, whatever loaded it.
The guess that spared all libraries younger than the call is gone. It was there for workers that race to fill a compile cache, whose builds differ in `__FILE__`. Those folders are now blanked in the digest.

## Faults

| Id | Fault | Outcome | Test or reason |
|---|---|---|---|
| Z1 | A node wakes after the call | Mended where a lease reaches | `test_a_node_that_wakes_after_the_call_leaves_its_files_alone` |
| Z2 | A repeat misses its input | Mended | `test_a_repeat_that_fails_leaves_the_file_as_it_was` |
| Z3, P3 | An attempt rewrites what `imap` has yielded | Mended | `test_a_node_that_is_back_leaves_the_files_that_imap_has_yielded` |
| Z4 | The call fails or is cancelled in a repeat | Mended, unless the caller or that machine is lost | As Z2. Without a lease, to put a copy back could undo a later run's work. |
| R7 | An earlier run's paused worker | Mended where a lease reaches | Its script passes, and Z1's test has a case with a checkpoint. |
| B1 | A program is installed during the call | Open | Without the guess that a young program is an item's own, three tests of sound programs failed: their items write or link programs under one name. The kernel does not say who wrote a file. |
| B2 | A program that no tracer follows | Mended for forks, and for compiled code after a job's first 0.1 s | `test_only_nodes_with_the_same_build_take_part`. Without `ptrace`, nothing shows what was executed. |
| B3 | A script with no `#!` line | Mended | The same |
| B4 | A plug-in that is unloaded | Mended on x86-64, if the program names `dlclose` | The same. A trap at `_dl_debug_state` needs no filter. |
| B5 | A library is rebuilt or replaced | Refused by name | `test_a_library_that_is_replaced_in_the_task_that_loaded_it_has_to_be_alike` |
| B6 | A relative `LD_LIBRARY_PATH` | Refused by name | `test_a_relative_library_path_gives_no_build_of_an_earlier_folder`. A zygote for each folder was not built. |
| T1 | An ignored signal cuts a call short | Narrowed | The kernel wakes any traced thread for such a signal. [Two cures for all calls failed](bugs/tracing-cut-calls-short.md#without-a-filter), so the tracer goes on with those that it knows. |

Two kinds of sound program are now refused: workers that each build one path with `__TIME__` or with folders of other lengths, and B6 where workers happen to have the right build. Items that overwrite files wait for a paused caller.
