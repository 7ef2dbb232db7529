# An output folder that two workers made at once stopped a resume
- **Found by:** CI, once.
- **How it showed:** An unchanged job started afresh, as it differed "in the file" `out`.
- **Cause:** The tracer found the folder missing, another worker then made it, and so this task did not.
- **Fix:** A folder that was missing is no input if it is there when the task writes beneath it.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_evidence.py::test_an_output_folder_that_another_has_made_a_moment_later_is_no_input`
