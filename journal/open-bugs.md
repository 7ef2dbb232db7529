# Open bugs: causes and leads

Independent model testers found most of these. Each has a script in `tests/known_bugs`. The causes come from reading, and the cures are untried.

| Scripts | Cause | Lead |
|---|---|---|
| `traced_recvmsg_is_cut_short` | No mask holds back the notice of a `SIGCONT`, and the kernel has overwritten the length of the ancillary buffer. | Keep the header from the call's entry. See [the attempts](bugs/tracing-cut-calls-short.md). |
| `unfilled_output_folder_differs` | [No rule can see it](what-no-rule-can-see.md). | None. |
| `output_that_is_read_back_goes_astray` | Writing a file and reading it back is just what work space is for. | None. See [the attempts](bugs/cached-unique-name-meant-otherwise.md). |
| `first_save_waits_for_two_long_items` | Until an item has been timed, a stage has the 8 items of a trial of `op`. | Begin with stages of 4. See `bugs/long-items-put-off-the-saves.md`. |
| `handler_in_memory_gets_no_records` | A module's own handler stays in the worker, since it may need the record as it was made. | Running it in the caller was tried, and lost the rows of handlers that read `args` or use SQLite. |
| `uninitialised_array_never_resumes` | The bytes of `np.empty` cannot be told from data. | [None](bugs/same-bytes-under-other-times-never-resumed.md). |
| `childs_build_is_not_compared` | Only the worker's own imports are seen, and those at the top level of a child's script. | [Reading the child's command](bugs/childs-build-was-not-compared.md) is built. It misses imports in functions or other modules, [scripts that change their path](bugs/childs-own-path-was-ignored.md), shells and forks. Comparing all packages would refuse nodes that differ in what nobody uses. A `sitecustomize` hides the site's own, and `-I` skips it. |
| `call_begins_without_a_new_package` | A worker that holds another job is not replaced, so the call begins without the package. Any new worker then has it. | Keep the call off such a worker until the other job has ended. Not tried. To replace the worker would fail the other job. |
| `op_changes_what_it_compares` | An object that `op` changes has to be a copy. It is [refused](bugs/op-changed-its-own-key.md) only as a key of a set or dict that `op` names. | None for a list, an attribute or `is`. An `op` that names the list of all shots, or a model that holds them, need not look one up. |
| `item_that_lies_deep_is_not_itself` | A page can refer only to the 256 objects nearest to `fn`, and to their elements. | Tried: paths of any length through lists, tuples and dicts. That mended the script, but any `is` in the job's code sets off the search, and each item that is found adds to every page. With 500,000 captured tuples, a right job on 100 other items went from 0.3 s to 3.8 s, and one on those tuples from 41 s to 156 s, so it was taken out. Each page would have to name its own paths. |
| `iterator_undoes_a_late_change` | Reading all that `fn` captures after every item would cost too much. | [Mended where a generator's `for` loop names the array that it overwrites](bugs/late-overwrite-of-a-large-array.md). Reading 8 MB after each of 2,000 items took a job from 1.4 s to 5.7 s, so it is not done for arrays that are only handed to a helper. Read-only flags miss older views, and protected pages would fail a `readinto`. |
| `list_that_two_librarys_objects_share_is_changed` | A library's object is opaque, since a copy may have other parts, or the same in another order. | Open the kinds whose pickles keep them, one by one, as for [cells](bugs/shared-cell-was-changed-unnoticed.md) and [`UserDict`](bugs/list-in-two-user-dicts-was-changed.md). To open all would take a library's own cache for a write. |
| `small_equal_arrays_are_sent_again` | They share one buffer, each at its own offset modulo 64, so no single shift gives the new one. See [the attempt](bugs/moved-array-was-sent-again.md). | Send the offsets beside the buffer, and let the node move each array within its slot. |
| `kernels_that_call_each_other_see_a_later_array` | A [cycle is compiled again](bugs/kernels-that-call-each-other-were-stale.md) only if no kernel in it has a closure. A stencil's versions are not listed. | Cycles with several versions are now covered. Give the copies cells of their own. |
| `alias_inside_a_library_is_ignored` | An alias [counts](bugs/alias-inside-a-library-was-ignored.md) only if running code assigns it with `=`, and its name is another. | None. Libraries rebind their own functions on first use, so to compare them all would refuse right programs. |
| `fn_leaves_a_list_in_a_library` | Of a library's globals, only [counts](bugs/count-in-a-library-was-not-noticed.md) are watched. | None. To watch all that the job's code reads and assigns would refuse shims, and a `sys.argv` for each item. |
| `librarys_cache_serves_a_later_job` | Only libraries with a `forget` are emptied, and [emptying all was rejected](bugs/libraries-caches-outlived-the-job.md). | Tried: a row that calls `ZoneInfo.clear_cache()`. It mended the script and made a right program wrong: an installed package's date kept the old zone object, so from the second job on, a difference across a change of the clocks was 23 hours for the loop's 24. It was taken out. Only zones whose files have changed may be dropped, and `zoneinfo` does not list its keys. A new worker for each job would cost about 0.4 s where a warm job takes 0.03 s. |
| `task_changes_what_its_own_cache_holds` | A cache that `setup` or `fn` made tells nobody of a fill, so its value is first marked at the task's end. So it is with libraries other than [cachetools](bugs/first-change-to-a-cachetools-value.md). | Listen to every cache that a worker makes, which slows the fills of each. |
| `compiled_code_shares_a_cached_work_file` | `made_up` goes by Python's audit events. | Tried: after each task, list likely folders for names with the label, and report to the driver a file that Python has not opened and whose mtime has moved. It refused the script, but also a right job whose items write one output at their own offsets, and it missed a work file one folder deeper. To ask also for a later time of access was no better, since the other worker's write hides that. It was taken out. The tracer would slow every job that has a cached label. |
| `program_writes_an_output_under_a_cached_path` | A file with a name that the caller's folder has may be the program's work file. | Tried: refuse a file that a command names, that was missing, and whose time of access is no later than its mtime after the task. It refused the script, and 2 of 4 right programs: `solver > out.txt` for chatter, which makes the very calls of the script, and a shell that reads its work file within the same tick of the clock. It was taken out. To make the file first stops programs that do not overwrite. |
| `setstate_reads_the_global_that_holds_it` | The global is assigned only when its object has loaded. Only the [fields and entries that the method names](bugs/setstate-read-its-own-global.md) are compared. | None. To compare all of it would refuse an object that enters itself in a registry. |
| `class_that_a_library_hands_over_is_the_imports` | Only classes in reach are given the caller's members, and a library's own registry [shows nothing](bugs/subclass-of-a-librarys-class-was-the-imports.md). | To send every class with a library's base would send, or refuse, models that the job never uses. |
| `type_of_a_large_unnamed_global_differs` | `vars()` gives a stand-in for a large global, and `type` does not ask it. It [travels](bugs/type-passed-over-a-large-global.md) only if that function names its class, and not after `submit`. | To send it for any `type` would slow a job that lists its numeric settings. |
| `import_begins_in_another_folder` | Nothing records the folder in which the caller's import began. Only [a `chdir` into the present folder](bugs/import-failed-on-its-link-or-folder.md) is skipped. | Note it in the caller's audit hook, for modules that are imported after treefold. Not tried. |
| `lazily_imported_plug_in_is_refused` | A package that only workers import is marked when its own import ends, before the submodule's top level has run. b040fc4 was right. | Mark it when the outermost import statement ends. Not tried. |
| `late_import_registers_twice` | The job's globals [stay in place for other threads](bugs/late-import-gave-threads-the-imports-globals.md), so the import meets the caller's registry. | None. Nothing shows that an idle thread will stay so, and to take the globals out gave wrong answers. |
| `late_import_fetches_a_first_use_global` | Beside another thread, an import [gets the caller's value](bugs/late-import-was-refused-for-a-first-use.md) of a global that is set on first use. A registry holds the class that is yet to be made, and a connection has no pickle. | Tried: fetch only flags. The import then sets the global among the job's, which is refused, and so would a plain lazy table be. Such an import needs globals of its own. |
| `own_handler_keeps_records_from_the_caller` | `dictConfig` removes the forwarder, and [with it back](bugs/console-config-kept-records-from-the-caller.md) such a handler would run twice. | To leave the handler to the caller [lost rows](bugs/own-handler-lost-its-rows.md). Name it in the record, as beside a rotating file. Not tried. |
| `quantity_changes_its_registry` | pint's own pickling drops the registry. | A reducer for inputs only, since results must come back to the application registry. |
| `cache_fill_draws_in_a_thread` | Only the task's own thread [sets the item's seed aside](bugs/cache-fill-moved-a-seeded-items-draws.md) for a fill. [numba's generators](bugs/cache-fill-drew-in-a-kernel.md) are covered there too. | None. The generator is one for all threads, so the item's own draws during the fill look the same. |
| `entry_that_no_item_shares_is_refused` | A worker sees fills and not hits, so it cannot tell `f"shot{i}"` from `i % 3`, nor know that a list has no item twice. | Weighed, not built: the caller could compare workers' keys, and a worker count its hits. [To allow them all](bugs/seeded-items-cache-was-refused.md) gives wrong answers. |
| `cache_fills_are_slow` | Each fill reads a seeded generator's whole state twice. Each mutable value of cachetools is marked. | Not tried: count the draws of `random`, and mark only values that outlive their item. |
| `modules_file_lock_is_refused` | Only [listed kinds](bugs/advice-dropped-a-file-lock.md) of unpicklable objects are made again. | A recipe in `_pack/stateless.py` for each kind, with all its options. Not tried. |
| `handlers_filter_reads_the_callers_context` | The caller writes a log that only one process can have, and its handler runs the filter. [Only plain values](bugs/filter-read-the-callers-context.md) of the item's context go with a record. | Pickle other values, where records are only JSON today. To run the filter in the worker would give each worker its own count in a filter that numbers or limits lines. |
| `patch_is_refused_for_a_shared_name` | Nothing can stand in for a ufunc, so its name in the job's code counts as a use. | [Another module's name](bugs/patch-refused-another-modules-name.md) is told apart. Nothing shows what a local variable will hold. |
| `op_that_looks_up_objects_copies_its_values` | Only [a comparison of plain fields](bugs/op-that-checks-a-grid-copied-every-image.md) is spared the run on copies. | Share large arrays with the copies, read-only, and take the error of a write for a change. |
| `limit_computed_from_the_time_is_refused` | It cannot be told from [a limit that was edited](bugs/limit-from-a-set-was-refused.md), which would give wrong answers. | Send the caller's limits, and rebuild the validators. |
| `wave_reader_is_refused` | Its position is a field, and a read that relies on another item's looks the same. | None: `scratch=` says that none does. |
| `brief_resets_keep_a_whole_result_from_arriving` | `resuming` gives up after a refused dial. The collector then drops what it has of a whole value, and the next round starts at byte 0. | Keep the part across rounds, with a proof that the bytes are the same. Not tried. |
| `reset_sends_a_late_global_again` | A node forgets a job without finished items 2 s after a reset. It keeps the job's blocks, but not its answers. | Keep the answers for as long. Not tried. |
| `absent_node_still_makes_maps_too_large` | If no node answers, a map is copied unless it [alone exceeds all of `--memory`](bugs/absent-node-made-a-map-too-large.md). A smaller one also marks its device as unshared. While the only node restarts, no memory is known. | Tried: go by the memory of the node that has gone. That [failed calls after a restart with more](bugs/gone-nodes-memory-limited-a-call.md), and was taken out. Not tried: wait for a node before packing a map. |
| `drain_beside_a_node_that_sits_out` | `Session._staying` counts nodes that sit the call out. After SIGTERM a node [asks only whether the present stage needs it](bugs/drain-did-not-wait-with-a-checkpoint.md), which the script does not show. | Count only the nodes that can run the call. Not tried. |
| `drain_beside_another_kind_loses_work` | `Kinds` takes a leaving node for gone, so the job [changes its kind at once](bugs/restart-beside-another-kind-failed-the-job.md). | Give it a minute to find an heir of its kind. To wait for ever would hang a job that the other kind can finish. Not tried. |
| `bad_item_waits_for_a_busy_restarted_node` | An item is reopened on a node that has been away, and only a spare try is taken back from a busy node. | Not changed: to take it back could give a good item a stand-in, if the nodes on which it failed share a fault. |
| `item_kills_its_node_again_and_again` | A node that is lost before it has tried an item [is asked again](bugs/second-restart-let-a-sick-node-replace-good-items.md), up to four times. | Tell a node that died during the item from one that died before it. Not tried. |
| `sound_items_meet_only_sick_nodes` | Until `fn` has returned once, each item is tried on two nodes, and both may be sick. The simulator found it, at seed 91881. Seed 54718 is the same bug: its 5 sound items of 15 meet two of the six nodes that crash, and neither of the two sound ones. | Ask every node. Not tried: a mistyped path would then cost a new worker for each item on each node. |
| `second_restart_leaves_a_sick_nodes_error` | A node that kept restarting is set aside for a minute, and is [recalled only before a stand-in](bugs/second-restart-let-a-sick-node-replace-good-items.md). | Recall it in `_recall_the_unasked`, with a bound for an item that kills its nodes. Not tried. |
| `waiting_partials_take_the_disk_of_fn` | They [go to disk](bugs/optional-spill-failed-a-job-that-fits.md) to keep the stated peak. | When `fn` finds the disk full, bring back those that no task is reading. |
| `k7_op_wrong_only_on_later_values` | The trial of `op` [takes a sample](bugs/trial-left-values-untried.md), and [no rule can see](what-no-rule-can-see.md) the other values. | None, but to refuse every `op` that is not proved. The result is the tree's value, as the contract says. |
| `set_of_numbers_changes_its_order` | A set's order follows the history of its table, and a pickle has only the members. | None. [Five ways to refill it](bugs/sets-change-their-order.md) gave the order for 887 of 1,000 sets. |
| `result_cannot_be_resized` | The arrays of a result over 32 MiB are views of the buffer that it arrived in. | [A copy](bugs/result-could-not-be-resized.md) would double the caller's memory. |
| `unused_packages_record_fails_the_call` | The caller reads every package's `RECORD` to find a module's owner. | Skip one that cannot be read, as a node does. Not tried. |
| `kernel_that_adds_zeros_is_refused` | An image that is still zero passes for one that was not added to. | [To trust an `image +=` in the kernel lost shots](bugs/kernel-that-added-zeros-was-refused.md), and was taken out. |
| `generator_inside_a_cached_value_is_drained_again` | A generator has no pickle, so a mark takes it not to change. | [A cached value that is itself one](bugs/cached-generator-was-drained-again.md) is now refused. Not extended to those inside a value, since a library's object may advance one of its own on a read. Its frame's locals need not show a step. |
| `cached_value_arrives_altered` | [An entry travels](bugs/cache-travelled-empty.md) by its library's pickle, and nothing shows whether the caller has changed it. b040fc4 computed it again, and was right here. | Tried, for values that are a library's objects: to compute them again mended the script, but lost the caller's change to a cached frame, 1 for 10. To do so and keep the worker's value only if both pickle alike mended it too, but every such loader then ran again: one that counts its loads was refused, and one that saves a random table overwrote the caller's file. Both were taken out. Left: a reducer for each kind, which would mend captured ones too. |
| `cached_set_up_is_skipped` | [The entry travels](bugs/cache-travelled-empty.md), and the library's state does not. b040fc4 was right. | Tried: run it again in each worker if it drops the result of an installed package's function. That [lost data](bugs/cached-set-up-of-a-library-was-skipped.md), and was taken out. Not tried: run it with writes refused, and keep the caller's value if it fails. |
| `cached_work_folder_is_shared_by_workers` | The [makers of unique names](bugs/cached-unique-name-meant-otherwise.md) lack `gettempdir`, `$TMPDIR`, `urandom` and the clocks, so the entry travels and is not watched. b040fc4 was right. | Tried: workers compute such a path again, and watch a name with the time. That [lost outputs and hid inputs](bugs/cached-folder-in-tmpdir-was-shared.md), and was taken out. |
| `modules_redirected_output_is_folded` | A worker [puts `sys.stdout` back](bugs/workers-shared-a-modules-log-handlers.md) after an import, so the rows are forwarded as console output. b040fc4 was right. | Not tried: keep a stream that appends to a file while the caller's is that file too, and end the worker with the job. |
| `module_that_rewrites_its_settings_is_refused` | An import may only read a database that exists, and SQLite refuses a statement before it knows that no row would change. b040fc4 let it write. | Not tried: run it in a transaction, compare, and roll back. |
| `pytables_store_in_memory_is_refused` | [The guard of PyTables](bugs/store-in-its-default-mode-was-refused.md) ignores the driver. | Tried: leave such a store its mode. In mode "a" workers then failed now and then to open the file, which HDF5 locks, so it was taken out. |
| `cached_generator_of_one_item_is_refused` | To drain it [changes a cached value](bugs/cached-generator-was-drained-again.md), and a worker cannot tell whether another item uses its key. | None. To allow it gave wrong answers. |
| `fill_that_keeps_no_kernels_draw_is_refused` | A fill is tried under other seeds only for the generators that Python code watches, and [not for numba's](bugs/cache-fill-drew-in-a-kernel.md). | Seed numba's states for those trials too. Not tried. |
| `op_that_only_counts_a_table_is_refused` | [The check of changed keys](bugs/op-changed-its-own-key.md) knows which tables `op` names, and not what it asks of them. | Skip a table that the code passes only to `len`. Not tried. |
| `load_of_a_cached_dataset_is_refused` | Not traced. `load()` replaces each variable's lazy data, which seems to count as a write. | Not tried. |
| `op_that_reads_a_keys_cached_property_is_refused` | Not traced. Filling the property seems to count as a change by `op`, so the item stays a copy that the set lacks. | Not tried. |
