# Retried writes lost a chunk, or outlived their call

Found by an independent model tester at 90993cce. After one `EIO`, an h5py dataset kept an old chunk. In a remote Zarr store a chunk went back to an earlier call's result, seconds after both calls had succeeded.

**Cause.** Only the box in hand was retried, though HDF5 had dropped an earlier one from its cache. Zarr raises at its first failed write, while the others go on.

**Fix.** A file's target is written again from its first box. Zarr gets one request for each unit, and all are waited for. An unknown class gets no retry, since nobody knows what its failure has lost.

**What failed.** The first fix retried every dataset, and its flush too. We then failed each of HDF5's writes in turn. With gzip, 15 turns succeeded with a dataset that could not be read.
HDF5 frees a chunk's old place before it writes the new one, so a retry presumably frees it twice. A repeated flush lost the user's own cached writes to another dataset. Neither is retried now.
Nor is a failed `fsync`, after which Linux may have dropped pages of the file's index.

**Test.** `test_each_of_hdf5s_own_writes_fails_in_turn`, `test_a_retry_writes_again_what_a_cache_has_dropped`, `test_no_write_of_a_failed_call_is_still_on_its_way`, `test_an_unknown_class_gets_no_retry`, in `tests/storage/test_every_target.py`.

**Cost.** A retry takes as long as the whole publishing. A passing fault of an unknown class, a compressed dataset or a dataset's flush fails the call.
