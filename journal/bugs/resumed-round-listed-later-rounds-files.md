# After a resumed round, the script listed later rounds' files

Known at 90993cce, from our own fault runs. A script counted 16 files where an uninterrupted run counts 8.

- **Cause.** A restart finds all that the killed run wrote.
- **Fix.** As the next call begins, an entry gets the names in its outputs' folders. After it has resumed, and until the next call, `os.listdir` and `os.scandir` leave out a name that is not among those, that a later call's save lists or its job has signed, and that has not been written in this run. The log says so.
- **What failed.** A refusal whenever such files exist [stopped ordinary inversions](../files-that-items-left.md).
- **Not chosen.** To refuse only at a listing still stops a script that picks its round's names from the list. To move files aside would hide them from their owner after a second kill. To go by times alone would hide the script's own models, by which it may be resuming. To go by later saves alone would hide an input that a later call has replaced.
- **Cost.** A listing of the last four calls' output folders, and two syncs, at each call that follows one with outputs. After such a resume the two functions stay wrapped.
- **Still open.** `ls`, compiled code, `exists` and listings by descriptor see everything: only a mount could change that. So does an edited script, a round with a checkpoint folder of its own, and a listing before the first call. The script's own files show, and so do those that unsaved items renamed into place or appended to, which have no signature.
- **Test.** `tests/checkpoints/test_later_files.py`.
