# A removed obstacle resumed stale values

Found by an independent model tester at 90993cce. A leftover work folder made `os.mkdir` fail under `on_error`. The user removed it, and the next run resumed the stand-in: 23 for 24. So did an empty file that an item had removed, once the real one came.

- **Cause.** The tracer took `EEXIST` for success, and a look at anything that the task then changed was dropped.
- **Fix.** `_evidence/obstacles.py`: if a task's first change to a path fails, or it removes what it has only looked at, and it never names the path again, then what is there is an input.
- **Rejected.** To count every `EEXIST` would make `makedirs(exist_ok=True)` on a node's scratch disk cost each restart its saves.
- **What failed.** A second try at a lock folder passed for a use of it, as a model tester of the fix showed.
- **Cost.** A round whose item found no old warning file to remove starts afresh once a later round has written one.
- **Limit.** A task that fails to make a folder and then looks at it cannot be told from `mkdir -p`, even if its value depends on the failure.
- **Tests.** The first two of `tests/checkpoints/test_hidden_inputs.py`.
- **Later.** A run confirmed that limit: 63 for 64 (`tests/known_bugs/checkpoints/obstacle_that_is_looked_at_resumes_stale.py`). The item makes the very calls of `makedirs(exist_ok=True)`, which has to resume (`test_a_folder_that_a_task_only_makes_sure_of_is_no_input`), so no tracer can serve both.
