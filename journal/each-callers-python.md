# Each caller's own Python

## Problem

A group tried one standing cluster. A colleague with numpy 2.4.2, where the nodes had 2.4.3, got `EnvironmentMismatch`, and so did one with a single extra package.
Both environments lay on the nodes' disk. One zygote served everyone, so forty people had to agree on one lock file, and each upgrade meant a restart of every node.

## Options

| Option | Why not, or what it costs |
|---|---|
| Put the caller's `site-packages` first on a worker's path | The zygote has loaded numpy already, and it cannot give another version of Python. |
| Start each worker afresh from the caller's interpreter | 0.5 s and 32 MB for each worker, where a fork takes milliseconds and 16 MB. Crowded nodes replace workers all the time. |
| Send the environment, as Ray's `runtime_env` does | Gigabytes for each user, at sites that already share a disk |
| **A zygote for each environment in use** | 32 MB each (31.4 to 32.8 MB of anonymous memory with Python 3.11, 3.12 and 3.13) |

Only the last was built.

## How a node learns of a Python

The zygote could describe itself, which would save one start. But then a hundred callers who only connect would leave a hundred zygotes outside the node's budget.
So a short-lived process describes it, two at a time at most, and the scheduler alone starts zygotes. The node then reads that Python's folders itself, as it does its own, so a later call costs no process.

The question is not part of the greeting. That has 10 s, which a cold shared disk may overrun. It follows at once, so the trial runs while the script loads its data and the call is packed.
A caller with another installation than the node's leaves the node out of its jobs until the answer has come, and then adds it as it would a node that joins.

An interpreter's key includes the caller's builds of numpy, cloudpickle and treefold. A caller that starts after an upgrade therefore gets a new zygote, and no rule is needed for replacing an old one.
A trial that failed is repeated once ten times its length has passed, so the call after an install works, and a caller that does without pays at most a tenth.

With wheels installed in Python 3.12 (numpy 1.26) and 3.13 (numpy 2.2), against a node on 3.11 (numpy 2.4), the first call took 0.75 to 0.80 s, and 0.08 s in the node's own Python.
A second script's first call took 0.07 s, and warm calls were alike in all three. That was on four cores of a loaded machine.

## What could have gone wrong

| | Rule |
|---|---|
| A node adds flat partials with its own numpy. `hypot`, `logaddexp`, the larger of two zeros and the sign of a NaN are left to the build. | The trial compares 27 operations on 4,096 pairs. We expected old versions to differ. numpy 1.26.4, 2.2.6 and 2.4.3 agree in all. |
| A checkpoint asks the nodes for the builds that its workers recorded. The node's own would have let an upgrade pass. | The node answers for the caller's Python, its plug-ins and its variables. |
| numpy names the processor's features differently in 2.4 | The trial reports the processor too. |
| A laptop's environment is `/tmp/env`, and on the node anyone can make that folder | Every step of the path must belong to root, the node's account, or an account that owns a step on the caller's machine. |
| A dead zygote made the node kill all its children | It spares the other zygotes. |
| The environment is rebuilt between the trial and the zygote's start | The zygote compares its builds with the trial's, and exits. |

## Idle interpreters

Ending a zygote with its last worker would need no state. But a crash, a checkpointed call and each next script would then wait for a new one.
So the scheduler keeps up to four idle ones for a minute, and ends them when memory is short, after cached blocks and before idle workers.

The simulator's first 300 seeds with such callers found six nodes that went over their memory: the driver had judged the job to fit, without the zygote. The node now refuses that job itself.
One seed in 1,500 found another: an idle node tries a task even without room, as beside a piece that is arriving. It can stop a worker in time, so now it tries only if the zygote fits.
