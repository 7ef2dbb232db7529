# A dataset's other files were not synced

Found by a model that read the first fixes to `out=`. With only the synced files kept, as after a power cut, a virtual or external dataset had its old values although the call had returned. So had one in a file object, or under the drivers `family` and `split`.

**Cause.** Only the descriptor of the dataset's own file was synced, and a virtual dataset's sources were not even flushed.

**Fix.** `_libraries/hdf5_files` finds the other files, in the order of HDF5's `H5F_prefix_open_file`, and the file object. A missing source, or a file object with no descriptor, is refused before the job.

**Test.** `test_every_file_of_a_dataset_is_synced` and the next, in `tests/storage/test_lasting_results.py`.

**Cost.** A sync for each file, and one look through the heap for a file object. Sources that are named by a pattern count as missing.
