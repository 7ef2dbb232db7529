# Saved work was dropped on a guess from ctimes
- **Found by:** an independent model tester.
- **How it showed:** A restart right after a kill lost all saves, and a requeued job whose scratch folder was wiped never finished. In a folder of mode 1777, outputs that the script had cleared were not written again.
- **Cause:** Any ctime after the process's start, of a file or of a missing file's folder, was taken for this run's change. A killed run's items write on, and any new name moves a folder's ctime. Sticky folders were left out.
- **Fix:** Only a change that this run is seen to make counts: by its Python code, through an audit hook, or by one of its calls. The calls' writes are kept for the whole run, since the latest call may have resumed.
- **Cost:** An audit hook from `import treefold` on. What another program or compiled code changes for the script is not seen.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
