# Many missing files under `on_error`

## Problem

An `OSError` went through [the table of attempts](attempts.md): the item left its node, and was replaced only once the rest of the job was mapped.
Each hole kept 6.6 whole images from merging, and every status listed them. With 1% of 120,000 files missing the job had not ended after 300 s. With `ValueError`, 12,000 of 1.2 million took 4 s.

## Options

| Option | Outcome |
|---|---|
| Keep the hole on its node, and send the verdict or the leaf back | Not built. It would cover crashes too, but each bad item still ends a task and takes three new workers, and the verdict would have to come early. |
| Give every retried error a [second opinion](second-opinions.md) | Not built. A witness's value is dropped, so each passing error would map a sound item twice and move its whole task. A job with no success would lose its error's type. |
| **Do so only for a kind of error for which an item has been found at fault** | Chosen. A job with only passing errors is as before. A kind is the type and any `errno`, so a full disk is not a corrupt file. |

Such an item still fails `retries + 1` times, on as many nodes if there are so many. If `on_error` raises for it, the first error goes to the table, since a retry may succeed.
A `persist` keeps its first 32 in the table, since its repairs replay those exceptions.

## Wrong guesses

| Guess | What happened | Rule |
|---|---|---|
| A task can go on after any such error | By reading: a bad item that breaks a cached connection would fail all after it, on each witness too, and they would be replaced | It goes on only after an error about a path. Any other stops the task and ends the worker, and each try gets a new one. |
| Every witness's try can have a new worker | 200,000 of 1.2 million items in 20 s, and 65 idle workers a node. A new worker maps one item and gives back the rest, so tasks stayed at 100 items. | Tries at an error about a path use any worker. |

## Result

Two nodes of two workers, on four cores that other tests shared. One run each, and every answer was checked. Items take no time, and 12,000 of 1.2 million are bad.

| Call | `ValueError`, s | A missing file, s | The caller's processor, s |
|---|---|---|---|
| Plain, every hundredth | 1.9 | 3.9 | 0.9 |
| `imap` | 5.4 | 8.7 | 3.8 |
| `persist` | 5.9 | 7.2 | 2.1 |
| `checkpoint=` | 4.3 | 8.7 | 2.0 |
| Plain, all in a row | | 5.1 | 0.9 |
| Plain, the first 12,000 | | 16.9 | 2.8 |

The sum of 16 MB images ends with 13 to 17 partials a node, where it had about 130. Those are from the items that failed before the first verdict.
Any other retried error still costs 0.1 s an item for new workers, but leaves no hole: 100 took 10 s, and 386 took 40.

In the simulator, 300 nodes of 4 workers with 145 missing among 14,401 items of 5 s end after 91 s, for 60 of math. Twenty-one items moved. Each decision of the table goes through all nodes, which took 13 ms on a busy machine: a third of the caller's loop.
The brief's job has not been run so on separate machines.

A task tells 256 different messages, and only the kind of the rest. In the first row that cut 3,288 of the 12,000 short.
