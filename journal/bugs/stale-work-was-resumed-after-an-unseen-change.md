# A job resumed stale work after a file had changed unseen
- **Found by:** an independent model tester, at b040fc4 (`unseen_inputs_resume`, `named_files_unseen`, `file_read_in_a_child_resumes`, `second_call_misses_a_file`, `rebuilt_ctypes_library_resumes`, `rebuilt_library_of_a_module_resumes`, `path_through_a_link_resumes`, `edited_python_settings_resume`, `edited_module_on_fns_own_path_resumes`, `reinstalled_package_data_resumes`, `own_temp_folder_hides_its_neighbours`, `new_module_resumes`, `repaired_file_after_a_crash_resumes`).
- **How it showed:** 48,016 for 64,000, with no error, in over thirty ways.
- **Cause:** Only Python's audit hook and patches of two libraries saw files, and silence counted as proof. Warm workers did not read again, whole kinds of path were left out, and a crash told nothing.
- **Fix:** A call's workers are new, and a tracer (ptrace behind a seccomp filter) logs each file that they or their children name, also in vain. A seccomp listener was tried first, and made `stat` fail under signals. inotify tells whether a file that is open for updating was read. The log outlives a crash. The nodes are asked for each state at a resume. With no evidence a job resumes only with `same_inputs=True`. Guessing at the files that strings name is gone.
  An independent model tester found that this fix had caused four wrong answers, now mended:
  - A listing of a folder that holds Python's prefix or `$TMPDIR` was left out (`folder_with_a_venv_resumes_stale`). Only a look at one is.
  - So was a listing by `importlib.resources` (`listing_by_importlib_resumes_stale`).
  - So was the user's link to a device or a system file (`link_to_a_system_file_resumes_stale`). Where it leads now counts. To remove a link also made its target an output.
  - An ignored `SIGCHLD` cut a traced `write` short (`watching_interrupts_system_calls`). On x86-64 the tracer now has the rest written. [Other calls followed](tracing-cut-calls-short.md).
- **Cost:** Each checkpointed call starts workers and imports again, and ends the caller's warm ones. Each worker has a tracer process, and a call that names a file takes some 0.1 ms longer. Debuggers and setuid programs do not work in those workers. A worker whose task failed after reading something new is replaced. Two new messages between driver and node. The table of system calls for aarch64 has never run.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`, `tests/checkpoints/test_evidence.py::test_a_file_that_an_earlier_calls_workers_have_read`, `tests/checkpoints/test_evidence.py::test_where_files_cannot_be_watched_it_warns_and_resumes_only_if_vouched_for`
