# A worker's scratch file, or a renamed work folder, stopped a resume

- **Found by:** an independent model tester (`workers_own_scratch_file_never_resumes`, `renamed_work_folder_never_resumes`).
- **How it showed:** An unchanged job resumed none of its saved items.
- **Cause:** A file was a worker's own for one task, and under one name.
- **Fix:** What the task has made moves with its folder. A file stays the worker's own while nobody else changes it, if the worker wrote it without looking for it first, or named it after its process in its first task. Not all that a call made is its own: a cache that is filled only when it is missing is an input of the next run.
- **Cost:** The tracer keeps the path of each file that its worker has used.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_workers_own_file_is_no_input`, `tests/checkpoints/test_evidence.py::test_an_output_is_no_input`
