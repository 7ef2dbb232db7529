# Forks, programs and compiled code read a node's stale copy of the working folder

- **Found by:** an independent model tester (`stale_copy_is_read_unchecked`).
- **How it showed:** 2 for 10, with no error.
- **Cause:** Looks were checked by an audit hook and wrappers, in the worker's own process. A fork cannot ask the caller, and `DirEntry.stat` raises no event.
- **Fix:** A worker whose folder has the caller's name, and is not proved to be the caller's, is watched by a tracer. That notes each look which Python has not told it of, and the worker checks those before the task's value counts. inotify would need no tracer, but it tells neither who looked, nor of a `stat` or a missing file.
- **Not done:** Compiled code on [nodes that forbid `ptrace`](untraced-program-read-a-stale-copy.md). A file that the task reads and then removes or overwrites cannot be compared afterwards. A listing by another Python just after a `stat` of that folder is taken for its import system's.
- **Cost:** On such nodes each `open` or `stat` takes some 0.1 ms more, and a setuid program gains no rights. A file that compiled code opens is hashed on both sides, unless its inode and times agree. A shell's `*.txt` compares all the folder's names.
- **Test:** `tests/usercode/test_other_files.py::test_what_python_does_not_see_is_checked_too`
