# A program that was fed through `/proc` lost its rows

Found by the developers, who had listed it as open. It was killed after resting for a second, and the job succeeded.

**Cause.** Only a `write` or `fileno` of its `stdin` counted as feeding it.

**Fix.** So does the pipe's name in an `open` or a command, which an audit hook sees. inotify would see any writer, but a user has only 128 instances. Compiled code that builds the name itself is still unseen.

**Test.** `test_a_program_that_is_fed_by_its_descriptor_gets_to_finish`, in `tests/usercode/test_files_left_open.py`.

**Cost.** One more audit hook in a worker that has started a program on a pipe.
