# Code that a loop would not run runs under the tracer

**Problem.** A worker's import and the trial of `op` lost users' files. The trial stopped Python's writes by an audit hook, and foresaw those of compiled code from the names that `op` could reach.
That search missed a writer in an object's field, so rows were added twice, and refused four kinds of `op` that wrote nothing. Without `ptrace`, an import was guarded only by wrappers of six libraries and by Landlock.

| Option | Outcome |
|---|---|
| Follow more of what `op` reaches | Each step [refused more pure ops](bugs/wrapper-hid-the-writes-of-op.md), and no step was the last |
| Without `ptrace`, try the import in a fork | [Wrong answers](bugs/import-trial-changed-answers.md) |
| A tracer stops the writes, and without one the code is refused | Chosen. It ended both losses and the four refusals. Of the trial's 249 test rows, a prototype failed only three, which expected a refusal of a write that never runs |

## What the prototype lacked

- It refused every open for writing, and SQLite opens so what it only reads. Now an open for updating goes through, and its first write does not.
- Compilers need temporary files, but `$TMPDIR` also holds what `fn` has returned. So code may make new entries there, and is refused if one is left.
- It followed one thread, and polars writes in a pool that is already there. Now another thread's write waits until the guarded code has ended. If that code idles for a second meanwhile, it is taken to wait for the write, and both are refused.
  In `serial_map_reduce`, an `op` that sleeps can thus fail an unrelated thread's write.
- With the wrappers gone, a delete in SQLite's WAL mode would only append, which imports may. So a write to that log counts as one to its database.

Landlock also kept compiled code's exit handlers from removing files. A seccomp filter does that now. It lets them overwrite one, as they would at the loop's end.

## Cost

Milliseconds for 8 items on 4 workers, with an `op` that is not proved. Three alternating runs on four cores of a machine with a load of about 40; a repeated call is the median of 30.

| | f0e4781 | Now |
|---|---|---|
| First call | 64, 34, 49 | 97, 112, 119 |
| Repeated call | 39, 31, 28 | 37, 37, 40 |
| `serial_map_reduce`, first | 11, 5, 5 | 82, 59, 70 |
| `serial_map_reduce`, repeated | 2.3, 1.6, 2.0 | 2.9, 3.1, 4.2 |

The prototype started a tracer in each call, which took a repeated one from 49 to 97 ms. Now a tracer stays for 10 s after a trial, detached.

A top level that opens an HDF5 file with `"a"` and only reads was served by a wrapper, and is now refused. A node without `ptrace`, and a trial off Linux, need `--no-guard` or its variable.
An `op` that compares objects is run on copies even with `check_op=False`, so it needs a tracer too.
