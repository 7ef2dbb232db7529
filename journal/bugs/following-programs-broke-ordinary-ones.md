# To follow `fn`'s programs broke five ordinary ones

Found by an independent model tester at 99777b87. All came with 5efc73e8.

| How it showed | Cause | Fix |
|---|---|---|
| The script of a setgid interpreter got its own path as an argument: 52 for 40. | The tracer executed the script again with the interpreter's words. | It executes the interpreter. |
| A batch system's SIGUSR1 cut a `write` short. | The tracer dropped the signal, but did not go on with the call. | Withheld signals count as ignored ones do. |
| A program with `libk.so.1` and `libk.so.2` was refused on one node. | Without versions, one name had two digests. | Versions that are loaded together are numbered. |
| Items that linked different solvers to one name were refused. | The name had the age of its target. | A path is as young as any link in it. The target is still compared under its own. |
| Programs that raced to fill a cache of kernels were refused. | A library that was replaced before it was read was like no other. | It is its successor if their first pages, with the linker's build id, are equal. |

- **Rejected.** To keep major versions in names, or to call any replaced library young: both would let builds mix.
- **Cost.** Racing kernels are still refused if their build ids differ or are missing.
- **Tests.** The last ones of `test_followed_programs.py`, `test_inherited_signals.py` and `test_programs_builds.py`.
- **Open, and not tried for lack of time.** Builds mix for a plug-in that a program unloads, since maps are read only at its exit; to see it needs a stop at each `mmap`. They mix for a script with no `#!` line, which looks like data that has a program's mode.
