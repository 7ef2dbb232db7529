# Open bugs: causes and leads

Independent model testers found most of these. Each has a script in `tests/known_bugs`. The causes come from reading, and the cures are untried.

| Scripts | Cause | Lead |
|---|---|---|
| `untraced_import_differs_from_its_trial` | The [trial](bugs/untraced-import-destroyed-files.md) is another run of the import than the worker's own. | None. Only a tracer can guard the worker itself and then let it go. |
| `untraced_c_library_reads_a_stale_copy` | Only a tracer sees compiled code, and nothing shows that it has run. | inotify tells of opens, but not of a missing file, and a user has only 128 instances. |
| `traced_recvmsg_is_cut_short` | The tracer cannot [go on with every call](bugs/tracing-cut-calls-short.md). | Keep ignored signals blocked, and hide that from the program. |
| `unfilled_output_folder_differs` | [No rule can see it](what-no-rule-can-see.md). | None. |
| `output_that_is_read_back_goes_astray` | Writing a file and reading it back is just what work space is for. | None. See [the attempts](bugs/cached-unique-name-meant-otherwise.md). |
| `first_save_waits_for_two_long_items` | Until an item has been timed, a stage has the 8 items of a trial of `op`. | Begin with stages of 4. See `bugs/long-items-put-off-the-saves.md`. |
| `uninitialised_array_never_resumes` | The bytes of `np.empty` cannot be told from data. | None: `scratch=` may list what `fn` reads. |
| `touched_input_of_a_stale_copy_is_used` | `Looks._is_the_jobs` goes by the times, since other workers make files too. A renamed file counts as made. | The tracer cannot ask the caller, so it would have to keep the file's digest from before the call. |
