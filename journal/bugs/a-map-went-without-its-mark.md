# A map went without its mark

Found by a model that read the first fixes to `out=`. In a read-only folder without extended attributes, a map got neither lock nor mark, so two calls could both succeed into a mixture.

**Fix.** It is refused before the job. A dataset with an attribute for a mark, and HDF5's own lock, is not.

| Option | Verdict |
|---|---|
| Lock a byte of the file itself | Not built. It clashes with the user's lock on the whole file. |
| Lock a file in `/var/tmp`, or read the result back | Not built. A killed caller would still leave a torn map that nothing shows. |

**Test.** `test_a_map_that_can_be_neither_locked_nor_marked_is_refused`, in `tests/storage/test_lasting_results.py`.

**Cost.** Such a program must assign the result itself.
