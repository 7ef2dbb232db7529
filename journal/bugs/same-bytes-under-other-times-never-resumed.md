# A job started afresh although its inputs had the same bytes
- **Found by:** independent model testers (`k18_unchanged_inputs_never_resume`, `hard_linked_input_never_resumes`, `lost_node_with_a_local_copy_voids_the_save`, `pydantic_model_never_resumes`).
- **How it showed:** Nothing was resumed after a model was written again, restored or hard-linked, after a node with its own copy had gone, or if the job held a pydantic model.
- **Cause:** A file was known only by its size and times. pydantic's schemas name a class by a text with its address.
- **Fix:** A node digests each file that was read, beside the job, and the digest counts only if the file had the worker's size, mtime and ctime before and after. A resume compares digests where times differ. A file that was only looked at, or that another program looked at, must keep its mtime, and a job whose code names a file's times is compared by times alone. `fn`'s own hard link moves the ctime, so the tracer digests the file first. A class's address in a text is digested as that class.
- **Weighed and dropped:** Workers as digesters would each read the model. The caller may have other rights to a file than the nodes. To trust the mtime alone would miss `cp -p`.
- **Still open:** `np.empty` (`uninitialised_array_never_resumes`). No fix is possible: its bytes cannot be told from data, and `scratch=` may list what `fn` reads, such as a buffer with a fixed border. Two runs whose arrays differ look alike to the caller whether `fn` reads those bytes or overwrites them, and only a trace of each memory access could tell. astropy's `eV` already resumed, and has a test now.
- **Cost:** One node reads up to 4 GiB more, and then 50 MB a second. A save that has new files waits up to 3 s for that. Each worker that hard-links a file of up to 1 GiB reads it once.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_file_with_other_times_counts_by_what_the_job_saw_of_it`, `tests/checkpoints/test_evidence.py::test_a_digest_is_only_of_the_bytes_that_were_used`, `tests/checkpoints/test_digests.py::test_nodes_own_copies_of_a_file_count_by_their_bytes`, `tests/checkpoints/test_changes.py::test_a_change_to_the_script`
