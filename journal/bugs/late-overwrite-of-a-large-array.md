# An iterator overwrote a large array for one late item

- **Found by:** the project's own review of an open bug (`iterator_undoes_a_late_change`).
- **How it showed:** 2,000 for 2,004, with no error.
- **Cause:** A large array was read after every item only if the iterator's code had `gain[...] = `.
- **Fix:** So it is if that code has `np.copyto(gain, ...)`, `gain.fill(...)`, `out=gain` as a last argument, `putmask`, `fill_diagonal` or `readinto`, [between its items](model-was-read-for-every-item.md).
- **A second fix:** About 64 elements of each of the 16 nearest large arrays are compared after every item. That shows an overwrite of the whole, by any code.
- **Still open:** A helper changes a few elements and puts them back. The script now does that. Only reading everything after every item would show it: with a model of 2 GB and a million items, 2 PB.
- **Cost:** Only for an array that `fn` uses too. Refilling 8 MB with equal values for each of 2,000 items took 5.7 s for 1.4 s, in one run on a loaded machine.
- **Test:** `tests/answers/test_drawing.py::test_what_no_copy_can_restore_is_refused`

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
