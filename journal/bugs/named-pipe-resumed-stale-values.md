# Values from a named pipe were resumed

Found by an independent model tester at 90993cce. Items read a pipe that another process fed. With other data in it, the restart gave 4 for 8.

- **Cause.** Only plain files and folders were inputs.
- **Fix.** A named pipe that a worker reads and never opens for writing counts as a server does.
- **Cost.** Such a job resumes only with `same_inputs=True`.
- **Test.** `test_a_named_pipe_that_another_process_feeds_counts_as_a_server`.
