# Staged files were taken on trust

Found by an independent model tester at 90993cce. A node that was killed while staging filled the target's disk. A node with a copy of the folder staged into that, and the job failed at its end.

**Cause.** Only finished attempts were discarded, and a node's word was enough for a box.

**Fix.** A box's earlier attempts are emptied and removed before the next. It counts as staged once the caller may read its files, which also covers a node whose umask shares nothing.

**Test.** `test_a_boxs_earlier_attempts_make_way`, `test_a_node_that_stages_into_a_copy_of_the_folder_has_refused`, in `tests/storage/test_every_target.py`.

**Cost.** One `access` of each staged file. Opening them was tried first, and had `tests/faults/test_writers.py` take the caller for a writer.
