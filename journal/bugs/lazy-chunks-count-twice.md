# Lazy chunks of an iterator counted elements up to four times

- **Found by:** an independent model tester, at b040fc4 (`lazy_chunks_of_an_iterator_count_twice`).
- **How it showed:** The usual recipe with `islice` summed `range(40)` to 3116.
- **Cause:** The item held the generator's own iterator, which was restored as a copy. That hid that `fn` advances what the generator reads.
- **Fix:** An item that holds an iterator or a random generator which later drawing has advanced raises `InputChanged`. Groups of `groupby`, and a random generator that the iterator's own code seeds, are right when restored, and still are. A work list that `fn` extends and the iterator reads cannot be told from a refilled one.
- **Cost:** Such items are refused even if `fn` does not draw from them.
- **Test:** `tests/answers/test_drawing.py::test_what_no_copy_can_restore_is_refused`
