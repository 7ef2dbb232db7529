# A folder's failed sync was retried

Found by a model that read the first fixes to `out=`. After one injected `EIO` from the sync of a Zarr folder, the call succeeded and removed its mark.

**Cause.** Linux reports a failed write once, so the second sync proves nothing.

**Fix.** The error is raised, and the array stays marked. To redo the entries would take moving every chunk and subfolder away and back.

**Test.** `test_a_second_sync_does_not_make_good_a_folders_first`, in `tests/storage/test_lasting_results.py`.

**Cost.** That fault fails the call.
