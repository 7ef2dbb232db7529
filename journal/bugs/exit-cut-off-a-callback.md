# A script's end cut off a job's done-callback

- **Found by:** an independent model tester, at b040fc4 (`callback_cut_off_at_exit`).
- **How it showed:** A callback that saved the image left a file of 0 bytes, and the script's status was 0.
- **Cause:** Callbacks ran in a daemon thread after the future was set, and `__exit__` woke as soon as it was set.
- **Fix:** A submitted job is settled in a thread that Python waits for, which starts before the future is set and also waits for the job's last progress call and its report. `close` and `__exit__` wait for these threads, unless they are called from one. `__exit__` also waits for jobs that callbacks submit.
- **Cost:** One more thread start for each submitted job. A callback that never returns now holds up the exit, as with an executor.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_a_script_lives_until_its_callbacks_have_run`
