# Open bugs: causes and leads

Independent model testers found most of these. Each has a script in `tests/known_bugs`. The causes come from reading, and the cures are untried.

| Scripts | Cause | Lead |
|---|---|---|
| `untraced_import_empties_a_file`, `untraced_program_reads_a_stale_copy` | Only a tracer sees compiled code and other programs, and the node forbids `ptrace`. | None known. Landlock cannot be lifted, and a seccomp listener changes answers. |
| `traced_recvmsg_is_cut_short` | The tracer cannot [go on with every call](bugs/tracing-cut-calls-short.md). | Keep ignored signals blocked, and hide that from the program. |
| `unfilled_output_folder_differs` | [No rule can see it](what-no-rule-can-see.md). | None. |
| `output_that_is_read_back_goes_astray` | Writing a file and reading it back is just what work space is for. | None. See [the attempt](bugs/cached-unique-name-meant-otherwise.md). |
| `first_save_waits_for_two_long_items` | Until an item has been timed, a stage has the 8 items of a trial of `op`. | Begin with stages of 4. See `bugs/long-items-put-off-the-saves.md`. |
| `uninitialised_array_never_resumes` | The bytes of `np.empty` cannot be told from data. | None: `scratch=` may list what `fn` reads. |
| `exit_handler_that_writes_never_runs` | Other exit handlers may delete what the caller has yet to read. | Refuse a written descriptor that is still open after the closing, unless it is plain. |
| `solvers_log_in_a_work_folder_is_refused` | `made_up` takes every unread file for an output. | One that a later item has overwritten is none. |
| `linked_input_of_a_stale_copy_is_used` | A hard link or `chmod` moves the ctime, so `Looks._is_the_jobs` takes the stale file for the job's. | Go by the tracer's list of what was written. The mtime will not do, because of `cp -p`. |
| `import_may_not_remove_its_own_file` | `Guard._made` does not know the file that `shm_open` has made. The script's first half is mended, [where there is a tracer](bugs/program-of-an-import-kept-its-lock.md). | Ask the tracer, whose `_own` must first be parted from the databases that it spares. |
| `resumed_caller_waits_although_a_node_is_free` | A job that has lost its promise of memory still says "fetching", so the driver keeps that node as a relay. | Have it say that it waits. |
| `node_counts_on_a_mapped_block` | Not traced. `WorkerTable.assign` forgets a job that is no longer admitted, which the worker may not have unloaded. | Forget it when the worker has. |
| `on_error_fails_with_few_good_items` | Not traced. It failed in one run of ten, at a load of about 50. | Find which rule gives the verdict before a sound item has been tried. |
