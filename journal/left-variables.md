# An item may not leave `os.environ` changed

**Problem.** A variable that `fn` sets reaches only its own worker's later items, so the result can follow the schedule.

| Option | Outcome |
|---|---|
| [Refuse whatever a task leaves](bugs/variable-left-in-os-environ.md) | It refused `seed_everything()` and constants, and was narrowed |
| [Refuse only values that differ between items or workers](bugs/constant-variable-was-refused.md) | A lone worker that began with the costliest item [gave "11" for "0"](bugs/default-followed-one-workers-first-item.md) |
| Take a guarded value back, to see what another item would set | The guarded block [ran twice, and rows were lost](bugs/guarded-block-ran-twice.md) |
| Also compare the defaults that items hand to `setdefault` (f0e4781) | `if name not in os.environ:` shows no later item's value, so that stayed wrong. An `fn` that started any program first was refused |
| **Refuse whatever an item leaves** | Chosen. It deleted 273 lines and added 47 |

So the first rule was the right one, and all the work since had gone into sparing a constant its one-line remedy. The check now follows each item, since the next might undo the change.
What libraries, imports, `setup` and cached functions set is exempt, and so are thread counts.

**Cost.** An `fn` that sets a constant and leaves it needs `scratch=[os.environ]`, or the variable set before the job.
Three million trivial items on 3 workers took 1.05, 1.40 and 0.96 s at f0e4781, and now take 1.64, 1.49 and 0.95. Those are alternating runs, each the median of three calls,
on four cores of a machine with a load of about 60 on 32, whose noise would hide a change of a third.
