# A checkpoint resumed stale work after a file that `fn` had made was corrected
- **Found by:** independent model testers (`corrected_file_that_fn_made_resumes_stale`, `outputs_that_fn_makes_stop_a_resume`).
- **How it showed:** 8 for 107, after one of the picks that `fn` makes if they are missing was edited. Conversely, an unchanged job never resumed if `fn` made its outputs with h5py's mode "a", or made a link after a look.
- **Cause:** A failed look was dropped once the task had made the file, and nothing took its place. The tracer skipped h5py's second open as a repeat, and a new link cancelled no look.
- **Fix:** What a task leaves where it found nothing, or beneath such a folder, must be as it was left, or gone. That covers files, links and listed folders. It counts once its stage is saved, since a repeated item may write it again. A file that any task finds and changes is an output for the whole job. One that is only added to, or stays open for writing, is an output too, but for an SQLite file without a log: Python 3.11 closes a dropped connection only in a collection.
- **Attempt that failed:** To read a file's header in the tracer made the file an input, since inotify does not say who has read.
- **Cost:** `shutil.copy` and h5py look before they write, so a job starts afresh if such an output is edited, or if the first item that rewrites it runs between the last save and the kill. Nodes digest these files, after the inputs. A save lists each file that the job has overwritten.
- **Test:** `tests/checkpoints/test_evidence.py::test_what_fn_made_since_it_was_missing_must_be_as_it_was_left_or_gone`, `tests/checkpoints/test_evidence.py::test_an_output_is_no_input`
