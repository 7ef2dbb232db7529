# An iterator overwrote a large array for one late item

- **Found by:** the project's own review of an open bug (`iterator_undoes_a_late_change`).
- **How it showed:** 2,000 for 2,004, with no error.
- **Cause:** A large array was read after every item only if the iterator's code had `gain[...] = `.
- **Fix:** So it is if that code has `np.copyto(gain, ...)`, `gain.fill(...)`, `out=gain` as a last argument, `putmask`, `fill_diagonal` or `readinto`, [between its items](model-was-read-for-every-item.md).
- **Still open:** The array is written under another name, as a helper's argument is. The script now does that.
- **Cost:** Only for an array that `fn` uses too. Refilling 8 MB with equal values for each of 2,000 items took 5.7 s for 1.4 s, in one run on a loaded machine.
- **Test:** `tests/answers/test_drawing.py::test_what_no_copy_can_restore_is_refused`
