# A user's `~` led to the node's home

Found by a model tester, at be4b632f.

`pandas.read_csv("~/.survey/gain.csv")` read the operator's file. A program's `ls ~/survey` listed the operator's folder if the caller's home was closed. Neither gave an error.

**Cause.** A dot was taken for the sign of a library's cache. Programs got the node's home for its settings, and nothing watched what else they did there.

**Fix.** A path is the user's if it was an argument of the call into the library, or names a readable file in the caller's home. Programs get the node's home spelled with two slashes, by which the tracer knows that `~` led there. Any look but at a hidden file, or at a name that both homes lack, makes the node sit out. A worker's import of a module that the caller has may expand `~` though the node lacks that home, which a tester at d15d7a2e saw fail a job.

**Still open.** A program's hidden files are the node's: to refuse those failed every program that looks for its settings. A worker that has the caller's rights and is not in a copy of its folder has no filter, and sees no such look. To give it one would take `sudo` and setuid containers from every job of a laptop on a cloud.

**A closed folder without `ptrace`.** It is still open, and nothing was tried, since Linux tells an unprivileged process of another's refused call only through `ptrace`, or through a seccomp listener, which needs the same right to read the path. inotify reports only calls that succeed, and will not watch a closed folder. A preloaded library would miss static programs and the C library's own calls.

**Cost.** A library that writes to a hidden file which the caller's home has now needs the right to.

**Test.** `tests/sharing/test_callers_surroundings.py`.

A tester at 99777b87 found the same for `file://~/.data`, so the path in a URL now counts as given. Two finds with a closed home stay open, and were not tried for lack of time: a hidden folder that `fn` gives a library looks empty, and a program that resolves `~` drops the mark by which the tracer knows it.
