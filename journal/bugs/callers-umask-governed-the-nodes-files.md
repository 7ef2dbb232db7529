# The caller's umask was applied to another account's files

Found by an independent model tester at d15d7a2e. A caller with umask 000 left `__pycache__` in the node's environment, and the node's `~/.cache`, with mode 777. One with 077 could not read its items' folders, so its `glob` added up to 0 for 28. With 022 it could not remove them.

- **Cause.** A worker took the caller's umask whole. But what it makes belongs to the node's account, and some of that serves later callers.
- **Fix.** No caller lifts the node's ban on writing by others. For a caller of another account, that goes for the group too. If the two share a group, it may always read, and the node decides whether it may write.
- **Also.** Without the setgid bit, a new folder gets the node's own group, and could still be closed to the caller. A task that leaves one now raises, even if the caller would never have looked. A mode that `fn` itself chooses is not judged, nor is a program's folder where `ptrace` is forbidden. To open the former would undo what `fn` asked for, and to refuse it would stop every job that leaves a `mkdtemp` behind; neither was tried.
- **Taken out.** For a caller that shared no group, the first fix opened its outputs to all, so that it could read them. That published what umask 077 was meant to hide. Such a job now raises if it leaves a folder.
- **Rejected.** To change the umask around imports: it is the whole process's, and programs and compiled code write caches too. To keep only the node's bit for others: its group may have accounts with no key.
- **Cost.** A caller with 077 gets outputs that the group can read. It can remove its outputs only if the node has umask 002 or 007.
- **Test.** `tests/sharing/test_umask.py`.

A tester at 99777b87 found that a folder still looked empty if `fn` renamed it, or made it with mode 755, as `cp -r` does. New names are now checked too, and a mode is spared only if `fn` itself took a right to read away. Output files can still be closed to the caller, which gets a `PermissionError` as it opens one.
