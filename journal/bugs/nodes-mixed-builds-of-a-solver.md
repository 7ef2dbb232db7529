# Nodes mixed builds of a program that `fn` starts

**Found by** the project's own review. The manual listed it as not checked.

**How it showed.** Two nodes had other builds of `solver` on their `PATH`, and one result held the values of both. So it did if the program was replaced during the call.

**Cause.** Only Python's packages were compared.

**Fix.** A worker notes the words of each command that `subprocess` or `os.system` starts. Before its task counts, it digests those that name a program, and the call keeps the first digest under each name and path. A node with another sits out (`_worker/checks/program_builds`). A program that is younger than the call binds no other, since items write and compile their own. A child Python's imports now count inside functions too.

**Still open.** What such a program loads or starts in its turn; a program started by a fork or by compiled code; the system's tools when a library starts them, since those mostly describe the machine; and a child Python's import under `if` or in another module (`childs_build_is_not_compared`). The caller's own copy is not compared.

**Cost.** Each worker reads each program once. Nodes whose `gzip` differs sit out a job that runs it, though its output may be the same, and the job fails if all nodes with the first build are lost.

**Test.** `tests/usercode/test_programs_builds.py`.
