# What ends a submitted run

Testers ended sound runs in nine ways: by a grace time, three kinds of failed request, a handled warning, two kinds of look, and two kinds of progress that went uncounted.
Each came from taking whatever was not a known kill for the run's end. The rule is now the reverse. A status counts only if the script began, kept its nodes and got no signal, and status 0 only once its files are synced.

The driver learns that from a *ledger*, a local file to which the attempt's processes append a line for each launch, start, call, save and loss of nodes.

## Lost nodes

These options were weighed by reading, and only the last was built.

| Option | |
|---|---|
| Judge an uncaught `NoNodesLeft` at the exit | A script with `except Exception: continue` would finish with another answer. |
| Void any attempt that has seen one, at its exit | A script that repeats the call shifts the calls' numbers, so its restart would be stopped. |
| Have `treefold run` kill the script when its nodes are gone | It could cut short the save that the leaving nodes have just delivered, and does nothing for a standing cluster. |
| Kill the attempt where the error would be raised | Chosen, as for a store that fails. |

Under Slurm the job then requeues itself, and does not start nodes again in the grace time. That frees the machines, and costs one attempt for a preemption and not two.
The first version went by the present `TREEFOLD_CLUSTER`, and so killed a script that had named another cluster there. It now goes by the value that the attempt began with.
Too few nodes for `min_nodes` still raises, since the script has asked for that.

## Syncing

The first version synced only the script's own files. A tester cut the power after a call with ranks, and its file was empty, since only a checkpoint's workers sync. After any call with no checkpoint the driver now syncs its whole machine. Such a call's files on other machines' own disks are still not synced.
It also took a name that was too long to open for a lost file, and stopped a run that had exited with 0.

## Progress

It is a rise in calls begun, in the main threads' saved items or in other threads', above the best of all earlier attempts. At first calls counted before items, and a thread that made a call twice a second then hid the main call's saves. A count of new saves would let a checkpoint that never resumes keep a crashing script alive for ever. A sum of the counts would fall when a call is given up as unsaved.
Attempts that lost their nodes or their store count among the three, since a script may be the cause of either.

## A cancel on a full disk

A reserve file could be eaten by whoever has filled the disk, and removing the saves first would lose them if the cancel then failed. An empty file needs no block, so an empty step means "cancelled".

## Looks

A look used to write what it concluded from `squeue`. It now only shows that, so a wrong guess ends one `wait` and not the run, and a job that is requeued by hand goes on.
