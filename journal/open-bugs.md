# Open bugs: causes and leads

Independent model testers found most of these. Each has a script in `tests/known_bugs`. The causes come from reading, and the cures are untried.

| Scripts | Cause | Lead |
|---|---|---|
| `returned_borg_has_its_own_state` | A value is copied, and its dict with it. | Let a result name a dict that is its class's attribute. An input cannot, since members are assigned last. |
| `unfilled_output_folder_differs` | [No rule can see it](what-no-rule-can-see.md). | None. |
| `commit_in_sqlites_log_resumes_stale` | A reader opens the missing `-wal` with `O_CREAT`, so `_worker/recorder` takes it for an output. | Always record a database's `-wal` as read. |
| `input_behind_two_own_links_resumes_stale` | The recorder resolves only one link of the job's own. | Resolve until none is left. |
| `uninitialised_array_never_resumes` | The bytes of `np.empty` cannot be told from data. | None: `scratch=` may list what `fn` reads. |
| `workers_own_scratch_file_never_resumes`, `renamed_work_folder_never_resumes` | A file is a worker's own for one task only. | What the call's workers made is the call's. |
