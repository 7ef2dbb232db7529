# Nodes mixed builds of a program that `fn` starts

**Found by** the project's own review. The manual listed it as not checked.

**How it showed.** Two nodes had other builds of `solver` on their `PATH`, and one result held the values of both. So it did if the program was replaced during the call.

**Cause.** Only Python's packages were compared.

**Fix.** A worker notes the words of each command that `subprocess` or `os.system` starts. Before its task counts, it digests those that name a program, and the call keeps the first digest under each name and path. A node with another sits out (`_worker/checks/program_builds`). A program that is younger than the call binds no other, since items write and compile their own. A child Python's imports now count inside functions too.

**Still open.** What such a program loads or starts in its turn; a program started by a fork or by compiled code; the system's tools when a library starts them, since those mostly describe the machine; and a child Python's import under `if` or in another module (`childs_build_is_not_compared`). The caller's own copy is not compared.

**Cost.** Each worker reads each program once. Nodes whose `gzip` differs sit out a job that runs it, though its output may be the same, and the job fails if all nodes with the first build are lost.

**Test.** `tests/usercode/test_programs_builds.py`.

## What was really executed

A model tester at be4b632f mixed builds by `cd d && ./solver`, `$ROOT/solver`, `bash -c`, a replacement during the first item, a late node, and at d15d7a2e by a link in each item's folder. The comparison also refused one tool in two environments, and copies compiled with `-g`.

**Cause.** A command's words do not say what runs. Files were read only as the task ended, and with their debugging sections.

**Fix.** The tracer follows each command, with no filter. It digests a program as it is executed, and its libraries as it exits (`_tracing/programs`). A file is an item's own only if it is younger than the node too. A setuid program is made to execute again once it is let go. A child Python makes nodes compare all packages that they share.

**Rejected.** `LD_DEBUG` and `LD_AUDIT` miss static programs and any `env=`. Sampling `/proc` misses short ones. A seccomp filter would show a child Python's imports, but takes setuid rights away for good. The words could not be deleted: they alone serve without `ptrace`, and for `srun solver`. Following forks was not tried.

**Still open.** The manual's list. A file installed on running nodes before its first use looks just like one that items compiled, and to refuse both would fail sound jobs. A package that only some nodes have is not compared if a child imports it under `if`. The code for ARM has not been run.

**Cost.** Starting `true` took 2.7 ms for 1.0 on a loaded machine, and each worker that runs programs has a tracer. Nodes that differ in a package sit out a job that starts Python, even if it does not import that; two rows of `test_what_only_a_child_python_imports_has_one_build` had expected both nodes. A setuid program that nobody may read gains no rights inside a script.
