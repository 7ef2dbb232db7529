# A probe changes no file

## Problem

To tell a bad item from an outage, a node maps a finished item again. That *probe* rewrote the item's files, and in an outage left them empty.
The first cure was to mend: map the item until it succeeds, hold back `imap`'s last sound value, and put off a checkpoint's last save. It missed compiled writers, consumed inputs and yielded items, and lost a file in about one call of 75.

## Options

| Option | Result |
|---|---|
| No probes | Up to eight sound items got stand-ins in an outage |
| Mend afterwards | The losses above. An item that has removed its input can never be mended. |
| Refuse a probe's writes | It then always fails, and shows nothing |
| **Divert them to a private folder** | A prototype of 151 lines, which deleted 130, kept the files of eight kinds of writer, where none had kept them. It broke five of 581 tests, whose outages ended when a probe touched a file. |

Reading the prototype against the kernel's calls showed more ways out.

| Way | Now |
|---|---|
| `chmod`, times, owners, extended attributes and `mknod` went to the real file | They go to the copy, or to a file that nothing uses |
| A link that the probe had made led back to a real file | Links are followed in both folders |
| A buffer, a map or a fed program from `setup` took the write, and passed it on later | No probe runs in such a worker |
| A listing hid what the probe had made, a moved folder lost its content, and a setuid program its rights | The probe is refused, so that its failure is not taken for the node's |
| An unexpected exception in the tracer let the call through | The call fails |

A probe that is refused, or cannot be traced, shows nothing, and the verdict goes by time. Where `ptrace` is forbidden, a job that the kernel has shown to write nothing is probed plainly.
Writes on a server, or through `srun`, stay real and are no longer mended. No sound program is newly refused. Those in the table wait 3 s for each bad item at the end of a job, and at most 50 s.

## Faults

| Id | Fault | Outcome | Test in `tests/usercode/test_probes.py`, or proof |
|---|---|---|---|
| P1 | A probe empties the output of a consumed input | Mended | `test_so_does_one_whose_item_has_removed_its_own_input` |
| P2 | A short outage leaves a finished item's file empty | Mended | `test_a_probe_that_fails_after_it_has_emptied_its_file_leaves_that_whole` |
| P3 | A probe rewrites a file that `imap`'s loop reads, or that a checkpoint has saved | Mended | `test_no_file_changes_once_the_loop_has_its_value`, `test_nor_once_a_checkpoint_has_saved_its_item` |
| V2 | No wait if a program does the skipping | Mended: a probe has skipped if it lacks any of the job's usual effects. Not for a program that writes to tmpfs, since the kernel counts that like a pipe. | `test_nor_does_one_whose_program_skips_it` |
| V1 | Skipping hides an outage that outlasts the wait | A condition of the contract | `test_a_sound_item_that_cannot_be_told_from_a_bad_one_is_listed` |
| V3 | A fault strikes a sound item at every try | A condition of the contract | The same |

**Why V1 and V3 have no fix.** Take any finite run in which an item raises at every try while all else returns. One program with a corrupt record gives that run, and so does one whose outage is longer, or whose faults strike just those tries.
`on_error` must replace the first, and nothing that treefold can see tells it from the others. Waiting longer only moves the limit. A loop with `try` replaces at the first failure, and so does `serial_map_reduce`. Dask, Ray and Spark have no such option: they fail the job after a fixed number of tries.

**Still open:** an `fn` that refuses to run twice with an exception of its own looks like an outage, and can fail a job with a late bad item.

## A wrong guess

The first tests ended their outage when a probe struck, among 100 items. On a loaded machine they failed, because a node runs a probe only when it has no retry to run, and retries never ran out. They now have two items.
