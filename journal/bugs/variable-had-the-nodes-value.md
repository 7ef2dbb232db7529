# An environment variable had the node's value and not the caller's

- **Found by:** an independent model tester, at b040fc4 (`removed_variable_stays_in_workers`, `variable_named_by_a_constant`, `variables_outlive_the_job`).
- **How it showed:** 60 for 6 after a variable was removed, and 28 for 280 where a constant held its name. An idle worker kept a password.
- **Cause:** A job sent only variables that exist and that a function spells out, or that differ from the process's start. They were undone only by the next job.
- **Fix:** A worker asks for a variable as the user's code first reads it by name. What local nodes inherited is sent with every job, also as absent. A job's variables are undone as it is unloaded.
- **Cost:** One question a variable, for each node and job. A variable that only the nodes have is no longer read by name.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_a_variable_that_is_read_by_a_computed_name_is_the_callers` and the tests beside it
