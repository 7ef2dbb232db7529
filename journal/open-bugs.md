# Open bugs: causes and leads

Independent model testers found most of these. Each has a script in `tests/known_bugs`. The causes come from reading, and the cures are untried.

| Scripts | Cause | Lead |
|---|---|---|
| `node_wakes_after_its_call_has_returned` | Its workers run before the node can hear that the job is over, and no caller is left to map the item again. | Tried earlier and undone: to let the item finish, which overwrote later data. To wait for a silent node would hang every job that loses a machine. |
| `woken_node_cuts_a_yielded_items_file` | No yielded item is mapped once more. | [Tried and undone](bugs/imap-yielded-what-a-repeat-was-rewriting.md): it emptied whole outputs, and undid the loop's changes. |
| `repeat_misses_its_input_in_mid_write` | It looks like [an `fn` that cannot run twice](bugs/a-repeat-was-cut-short.md) and has finished its file. | Note whether the file was still open as the exception passed. Not tried. |
| `last_map_of_a_saved_item_gets_the_restart_refused` | A cut item is mapped once more after the last save, which so records older bytes. It came with that rule. | Hold back its section until then, as `imap` does its run. Not tried. |
| `new_node_cannot_mend_a_cut_repeat` | Once the result has come, no inputs are sent to new nodes. | Go on planning the broadcast. Not tried. |
| `attempts_overlap_beside_an_open_stream` | A kill would lose finished items' rows, so the worker is ended only between items. | Pause it until the other attempt has ended. Not tried: it may hold a lock that the other needs. |
| `traced_recvmsg_is_cut_short` | No mask holds back the notice of a `SIGCONT`, and the kernel has overwritten the length of the ancillary buffer. | Keep the header from the call's entry. See [the attempts](bugs/tracing-cut-calls-short.md). |
| `import_makes_stray_run_folders` | A worker's import may make folders, since other workers' imports may need them. | None. The folders stay empty. |
| `resumed_round_finds_later_rounds_files` | A restart finds all that the killed run wrote. | None. [A refusal and a filter of listings](bugs/resumed-round-listed-later-rounds-files.md) both did harm. |
| `nodes_stand_idle_for_a_caller_paused_early` | A node gets items to map unattended only once it has finished one, and a worker's first task waits to tell the caller of its modules. | Both would have to change. Not tried. |
| `harmless_obstacle_costs_the_save` | Nothing shows that a failed `mkdir` changed no value. | None. It is the fresh start that makes the folder again, so to resume could leave the script without it. |
| `uninitialised_array_never_resumes` | The bytes of `np.empty` cannot be told from data. | [None](bugs/same-bytes-under-other-times-never-resumed.md). |
| `childs_build_is_not_compared` | Only the worker's own imports are seen, and those at the top level of a child's script. | [Reading the child's command](bugs/childs-build-was-not-compared.md) is built. It misses imports in functions or other modules, [scripts that change their path](bugs/childs-own-path-was-ignored.md), shells and forks. Comparing all packages would refuse nodes that differ in what nobody uses. A `sitecustomize` hides the site's own, and `-I` skips it. |
| `call_begins_without_a_new_package` | A worker that holds another job is not replaced, so the call begins without the package. Any new worker then has it. | Keep the call off such a worker until the other job has ended. Not tried. To replace the worker would fail the other job. |
| `small_equal_arrays_are_sent_again` | They share one buffer, each at its own offset modulo 64, so no single shift gives the new one. See [the attempt](bugs/moved-array-was-sent-again.md). | Send the offsets beside the buffer, and let the node move each array within its slot. |
| `import_begins_in_another_folder` | Nothing records the folder in which the caller's import began. Only [a `chdir` into the present folder](bugs/import-failed-on-its-link-or-folder.md) is skipped. | Note it in the caller's audit hook, for modules that are imported after treefold. Not tried. |
| `lazily_imported_plug_in_is_refused` | A package that only workers import is marked when its own import ends, before the submodule's top level has run. b040fc4 was right. | Mark it when the outermost import statement ends. Not tried. |
| `late_import_registers_twice` | The job's globals [stay in place for other threads](bugs/late-import-gave-threads-the-imports-globals.md), so the import meets the caller's registry. | None. Nothing shows that an idle thread will stay so, and to take the globals out gave wrong answers. |
| `late_import_fetches_a_first_use_global` | Beside another thread, an import [gets the caller's value](bugs/late-import-was-refused-for-a-first-use.md) of a global that is set on first use. A registry holds the class that is yet to be made, and a connection has no pickle. | Tried: fetch only flags. The import then sets the global among the job's, which is refused, and so would a plain lazy table be. Such an import needs globals of its own. |
| `output_files_are_closed_to_their_caller` | The files belong to the node's account and group. | Tried: access lists on private outputs. They did harm, and the code was not kept. Do not retry them. |
| `folder_with_a_mode_of_its_own_looks_empty` | A mode that `fn` chooses is not judged. | Tried: refuse every new folder that is closed to the caller. The script then raised, but so did a right job that only leaves a `mkdtemp` behind. |
| `plug_in_that_a_solver_closes_is_mixed` | A program's maps are read only as it ends. | Tried: stop at every call, and read them at each `munmap`. That mended the script, but a `dd` of 50,000 blocks took 4.75 s for 0.08 s. A filter would take setuid from the program's children. |
| `solver_that_compiled_code_starts_is_mixed` | Only `subprocess` and `os.system` ask for a tracer. | Tried: follow every child of a task. That mended the script, but then every worker is traced, so no debugger can attach, and `test_a_worker_is_not_traced_for_having_one_more_group` failed. |
| `program_that_resolves_its_home_gets_the_nodes` | `realpath` drops the mark by which the tracer knows `~`. | Tried: count every path in the node's home. The script then raised, but so did a right job that spells out a folder there. |
| `programs_new_file_is_refused_unnoticed` | The tracer notes only refused opens of files that exist. | Not tried: to note the others would refuse libraries that try to leave an index beside their data. |
| `script_that_a_launcher_runs_is_mixed` | Its `execve` fails, which a followed program does not report, and a shell then reads it as data. | It needs a stop at every call, as the plug-in does. |
| `library_with_other_data_is_mixed` | The first values of its variables went with its file. | See [what was weighed](bugs/rebuilt-library-was-mixed.md). |
| `reset_without_a_gateway_drops_persisted_values` | A reset looks like the caller's death, which must free its values. | [A library's objects are kept](bugs/gateways-restart-dropped-persisted-values.md). The caller would have to name the other irreplaceable values, and the soak's checker allow them to outlast a killed caller. |
| `thin_window_among_wide_ones_makes_the_round_whole`, `nan_in_a_thin_window_makes_the_round_whole` | [A thin Window is stored transposed](bugs/one-clipped-window-made-the-round-whole.md). | Tried: C order for every table of runs up to 1 MiB. Both scripts passed, but taller Windows keep the bug, and in one run each 1,200 columns took 20.9 s for 1.7, and 1,200 slices 16.3 s for 1.0. Nodes would have to convert a piece's order in a round. |
| `quantity_changes_its_registry` | pint's own pickling drops the registry. | A reducer for inputs only, since results must come back to the application registry. |
| `entry_that_no_item_shares_is_refused` | A worker sees fills and not hits, so it cannot tell `f"shot{i}"` from `i % 3`, nor know that a list has no item twice. | Weighed, not built: the caller could compare workers' keys, and a worker count its hits. [To allow them all](bugs/seeded-items-cache-was-refused.md) gives wrong answers. |
| `modules_file_lock_is_refused` | Only [listed kinds](bugs/advice-dropped-a-file-lock.md) of unpicklable objects are made again. | A recipe in `_pack/stateless.py` for each kind, with all its options. Not tried. |
| `patch_is_refused_for_a_shared_name` | Nothing can stand in for a ufunc, so its name in the job's code counts as a use. | [Another module's name](bugs/patch-refused-another-modules-name.md) is told apart. Nothing shows what a local variable will hold. |
| `op_that_looks_up_objects_copies_its_values` | Only [a comparison of plain fields](bugs/op-that-checks-a-grid-copied-every-image.md) is spared the run on copies. | Share large arrays with the copies, read-only, and take the error of a write for a change. |
| `limit_computed_from_the_time_is_refused` | It cannot be told from [a limit that was edited](bugs/limit-from-a-set-was-refused.md), which would give wrong answers. | Send the caller's limits, and rebuild the validators. |
| `wave_reader_is_refused` | Its position is a field, and a read that relies on another item's looks the same. | None: `scratch=` says that none does. |
| `reset_sends_a_late_global_again` | A node forgets a job without finished items 2 s after a reset. It keeps the job's blocks, but not its answers. | Keep the answers for as long. Not tried. |
| `bad_item_waits_for_a_busy_restarted_node` | An item is reopened on a node that has been away, and only a spare try is taken back from a busy node. | Not changed: to take it back could give a good item a stand-in, if the nodes on which it failed share a fault. |
| `item_kills_its_node_again_and_again` | A node that is lost before it has tried an item [is asked again](bugs/second-restart-let-a-sick-node-replace-good-items.md), up to four times. | Tell a node that died during the item from one that died before it. Not tried. |
| `sound_items_meet_only_sick_nodes` | Until `fn` has returned once, each item is tried on two nodes, and both may be sick. The simulator found it at seeds 91881 and 54718, which now pass, so the script builds its own case. | Ask every node. Not tried: a mistyped path would then cost a new worker for each item on each node. |
| `result_cannot_be_resized` | The arrays of a result over 32 MiB are views of the buffer that it arrived in. | [A copy](bugs/result-could-not-be-resized.md) would double the caller's memory. |
| `unused_packages_record_fails_the_call` | The caller reads every package's `RECORD` to find a module's owner. | Skip one that cannot be read, as a node does. Not tried. |
| `kernel_that_adds_zeros_is_refused` | An image that is still zero passes for one that was not added to. | [To trust an `image +=` in the kernel lost shots](bugs/kernel-that-added-zeros-was-refused.md), and was taken out. |
| `module_that_rewrites_its_settings_is_refused` | An import may only read a database that exists, and SQLite refuses a statement before it knows that no row would change. b040fc4 let it write. | Not tried: run it in a transaction, compare, and roll back. |
| `fill_that_keeps_no_kernels_draw_is_refused` | A fill is tried under other seeds only for the generators that Python code watches, and [not for numba's](bugs/cache-fill-drew-in-a-kernel.md). | Seed numba's states for those trials too. Not tried. |
| `op_that_only_counts_a_table_is_refused` | [The check of changed keys](bugs/op-changed-its-own-key.md) knows which tables `op` names, and not what it asks of them. | Skip a table that the code passes only to `len`. Not tried. |
| `op_that_reads_a_keys_cached_property_is_refused` | Not traced. Filling the property seems to count as a change by `op`, so the item stays a copy that the set lacks. | Not tried. |

## A restart is refused when saved items' outputs have changed

To map those items again was tried and gave at least six silent wrong answers, so it was taken out; its code and scripts were not kept.

## A lone item that crashes visits every node

With no item that has succeeded, there is [none to probe with](bugs/crashing-item-visited-every-idle-node.md). In the simulator one item that crashes after 1.5 s gives its error after 145 s on 32 nodes, and under churn only when that stops.

## An error waits while nodes keep losing power

A verdict waits for a node that has only just gone silent, and the item is not tried again meanwhile. If nodes lose power every 1.5 s there is always one.
In the simulator, with one lasting node of four, a crashing item's error came only when that stopped. The lead is to bound the wait, as that for a restart is.

## Nodes were taken for silent in a first call

On [200 local nodes](closing-timings.md#the-harder-target) at least 37 were. On four shared cores, a like call on 25, 30, 50 and 56 nodes of 4 workers had no silent node. In two of those the caller had a core apart from the nodes.
So the cause is not known. The guess is that on a machine that was idle, no process has yet measured the lag that would excuse a silence. The lead is to let nodes on one machine vouch for each other's lag.

## Verdicts under `on_error`

| Script | Cause | What was tried |
|---|---|---|
| `two_faults_give_a_sound_item_a_stand_in` | An item that fails at every try, while others succeed in between, gives the same events as a bad one. | Nothing, since no rule can tell them apart. A further try only takes a further fault. |
| `brief_outage_sits_out_all_nodes_but_one` | When the outage ends, a witness returns for items that raised during it, and failed probes count too. | To excuse the holder if the witness had itself failed a probe since, and to sit no node out in favour of such a one, passed the script. But simulated outages of 30 s still sat nodes out in 6 runs of 8, and one run took 51 s for 20. Each excuse also counts as a relapse, which could earn a sound item a stand-in (reasoned). A variant that only put off the sitting out failed the script. Both were undone. |
| `probe_*`, `failed_task_repeats_items_that_cannot_run_twice` | Finished items are still mapped again. | See [the options](bugs/probes-repeat-finished-items.md). |

## The soak at seed 7001081

Ten minutes at a load of 20 to 100 gave 348 results, all right, and broke two checks. No fix was tried for either.

| Check | What the record shows |
|---|---|
| `goes_on_without_the_lost`, in 2 of 4 | Seven of eight nodes were killed. The survivor's two workers went on with up to ten jobs and repairs, and spent 12 of 18 worker-seconds inside items. |
| `chains_are_freed`, in 4 of 317 | Small values outlived their chain by two minutes. The likely cause is the one that `failed_call_keeps_a_dropped_persisted` shows: after a failed `map_reduce`, only a collection frees the handle. After a failed `submit` or `imap`, one collection did not. |

Seven more minutes, at a load of 100 to 160, also broke `no_hang`: a call took 129 s, 68 of them with no fault. That was not traced.

## Output that is still lost, split or refused

| Script in `tests/known_bugs/output` | What was tried |
|---|---|
| `workers_import_writes_to_a_server_again` | Tried: refuse a repeated import that connects or sends. That mended the script, but refused a module that only fetches its settings by HTTP. Nothing at a socket tells a read from a write. |
| `record_of_two_appended_arrays_is_split` | Tried: a lock among a machine's workers from the first array until the file is closed, given up after 5 s. No record was split, but items that compute between their arrays ran one at a time: 8.3 s for 2.3 s on 4 workers. It was taken out. |
| `line_left_open_beside_a_watched_job_is_cut` | Not tried again. The script waits for the job, the job for its rows, and they for the script's line, so [one has to give way](bugs/waiting-for-the-scripts-line-stalled-jobs.md). |
| `retried_attempt_leaves_half_a_binary_record` | For text that a `with` closes, [tried and undone](bugs/a-retried-attempt-left-half-a-row.md). In a binary file nothing shows where a record ends, and to drop all would lose whole ones that the retry skips. |
| `items_write_back_a_whole_file`, `librarys_rows_wait_for_its_imports_handler`, `copy_of_a_stream_writes_to_the_original` | Each is what a fix left. The file in `bugs/` that names the script says why. |
| `zarr_attributes_under_a_lock_are_refused`, `lock_file_with_a_pid_is_refused`, `cached_method_of_new_objects_is_refused` | Not tried. For the first, the lead is to draw turns [as for FITS](bugs/fits-updates-undid-each-other.md). The last has grown: such a method is now refused for any refill in place, and not only for one with zeros. |

## Storage

| Script | Cause | Lead |
|---|---|---|
| `kill_in_hdf5s_flush_spoils_another_dataset` | HDF5 writes an index before it records the file's new end. | [Holding the index back](bugs/a-rerun-overwrote-another-hdf5-dataset.md) left 18 of 1,047 writes exposed. Not tried: refuse a file whose marked dataset has chunks past that end. |
| `paused_caller_overwrites_its_successor` | It looks at its mark only between boxes. It then marks the array again and raises, unless it is killed first. | Conditional writes, which Zarr's stores do not offer. Not tried. |
| `other_copies_in_memory_are_not_refused` | Only netCDF's copies of existing files are refused. | Ask HDF5 for the backing store. Not tried. |
| `timeout_is_ignored_in_the_wait_for_netcdf3` | The wait for a turn comes after publishing has begun. | Take all turns before that, in one order. Not tried. |

Two callers of one netCDF-3 file in a closed folder spoiled 1,000 cells in one run of four. That has no script here.

## A failed probe is now and then not mended

`failed_probe_empties_finished_items_files` passed after its fix, and was deleted. A second reader then saw it fail in 2 of 58 calls on a loaded machine, so it is back. 94 traced calls did not show it, and the cause is unknown. One lead: `Probes.heard` forgets a spoilt item when any node reports a probe of it, even one that returned before the failure.

## Two soaks of 30 minutes

Seeds 7001081 and 7004001 ran at 5b1ecddc, together and beside the test suite, at a load of up to 170 on 32 cores. All 1,661 results had the right bits. Both failed.

| Check | 7001081 | 7004001 |
|---|---|---|
| `finishes` and `chains_grow`: a repair could not map a cut repeat once more | 5 and 4 | 3 and 2 |
| `no_hang` | 4 of 1,064 | |
| `goes_on_without_the_lost` | 5 of 17 | 1 of 10 |
| `chains_are_freed` | 95 of 1,002 | 189 of 1,103 |
| `within_memory_by_kernel` | once, by 1 MB | |
| `refused_at_submit` | | once, after 5.2 s |
