# Restarts that still stop, or begin afresh

All were known at 90993cce or came with its fixes. None gives a wrong answer. These cures were weighed, and not built.

| Case | Cure | Why not |
|---|---|---|
| The script overwrites, moves or removes saved items' outputs | Keep copies, and put them back | Outputs may be terabytes. And a script that renames its folder unless it has done so would end with three rounds' files in the last. |
| | Map them again | Such a script [never ended](../files-that-items-left.md) under a time limit. |
| A finished call's log has grown | Resume | A script that reads it would find later rounds' rows. |
| An `np.empty` in `scratch=` | Leave its bytes out | The manual tells users to list what `fn` only reads there too, so a changed model would resume. |
| A library holds an unused class that differs by run | Leave it out | Nothing shows whether the library has used it. |
| A program inherits a variable that it never reads | Search its files for the name | A shell or Python can compute names, or take them all. That case is right today. |
| `out=` beside a reader of a consolidated Zarr group | Pass over the mark | The reader really read `zarr.json` with other bytes, and a digest cannot leave a part out. |

The first three are strict expected failures in `tests/checkpoints/test_killed_scripts.py`, and the others have scripts in `tests/known_bugs`.

One case is mended: an empty file that a task has opened with `"w"` and closes with its lock held stops no restart, whoever else has signed or marked it (`test_nor_does_a_lock_that_other_tasks_take_too`). One that is unlocked first looks like a file that `pwrite` filled and a rival emptied, and still can.
