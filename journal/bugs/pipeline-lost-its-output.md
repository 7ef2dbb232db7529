# A pipeline of two programs lost all its output
- **Found by:** an independent model tester (`pipeline_of_two_programs_loses_all_output`).
- **How it showed:** 0 of 12 lines, with no fault and no error. A kill also lost 8 of 12 from a file that a later task had wrapped in a `GzipFile`.
- **Cause:** A program with a pipe for its output was taken to answer `fn`. A file was judged only once.
- **Fix:** That pipe is followed to the last program, and all are waited for. The files are judged again when the number of references to them changes.
- **Cost:** One more look at the heap after such a task.
- **Test:** the `pipeline` rows of `tests/usercode/test_files_left_open.py::test_other_programs_on_a_pipe_lose_nothing_and_fail_nothing`, and the row `wrapped later`
