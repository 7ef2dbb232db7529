# What no rule can see

For most rows of [the manual's table](../docs/your-code.md#what-is-not-checked): a right program and a wrong one that look alike to the caller and the workers.
A rule must treat both alike, so it would refuse the right one. These are arguments, and no formal proofs.

| Row | The right program | The wrong one |
|---|---|---|
| Compiled state, unknown settings | It has set a library's log level. | It has set its tolerance. Both changed bytes whose meaning only the library knows. |
| A library's pickling | The pickle drops a cache. | It drops a weight. The pickle is the library's only statement of what counts. |
| Private fields | A read fills `_index`. | A call fills `_last`, which the next item reads. |
| A generator's state | It saves the state, seeds, and puts it back. | It builds a generator from what it saved. Both only read it, as a tuple of numbers. |
| An unfilled cache's folder | It leaves a solver's files in `mkdtemp()`. | The same, and the caller lists its own folder after the job has ended. |
| `op` | It is associative. | It differs from that one on a single value that no trial met. |
| Inputs | A thread leaves them alone. | It changes one and puts it back between two looks. A loop has no defined answer then either, and no `progress`. |
| Iterators | It overwrites a list that its items hold, and `fn` appends to that. | It would have read what `fn` appended. Drawn with no `fn` in between, both give the same items in the same states. |
| Files | A data file is the same throughout. | It is changed and put back, times included, or by compiled code that the kernel does not let us watch. |
| Sets and hashes | It adds up a set's integers. | It takes the first. Both only iterate over it. |

One row has gone: an item that undoes the write of the item before it. A task's value counts only if the state is as it began, so each task starts from the state
that a loop would have there, and gives the loop's values.

That table also has rows that a rule could see. Nobody has shown a cure of those to be impossible, and [they are open](open-bugs.md).
