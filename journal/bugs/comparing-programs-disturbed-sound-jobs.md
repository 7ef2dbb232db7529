# Comparing programs disturbed sound jobs

**Found by** a model tester at be4b632f, before any release had the comparison.

**How it showed.** A checkpoint started afresh once a file was made that a command only named. A here-document of 2,000 rows made a job 20 times slower. A command that pip had installed in two environments counted as two builds. And a lone quote in a here-document let builds mix.

**Cause.** A worker searched for every word of a command while it was watched. It digested the `#!` line, where pip writes the environment's path. An error of `shlex` dropped all words.

**Fix.** The search is not watched, and passes over numbers. A `#!` line that names the worker's own Python is left out of the digest. That alone would let two versions of a package through, since pip's script is the same for both, so the script's imports are compared. The words before a lone quote count.

**Not done.** Leaving out the `#!` line of any other Python, since the worker cannot see its packages; `one_tool_in_two_environments_fails_the_job` therefore still fails. Skipping whole here-documents, since one that feeds a shell names programs. Other words than numbers are still each searched for. The manual promised one build of every program, and now lists what can mix; `tests/known_bugs/operators` has the scripts.

**Cost.** A program on the `PATH` whose name is a number is not compared.

**Test.** `tests/usercode/test_programs_builds.py`.
