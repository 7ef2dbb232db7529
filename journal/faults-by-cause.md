# Lost data and wrong answers, by their causes

## The problem

At e7ff702b the known issues had 63 faults that lost data or gave a wrong answer. Of their 55 scripts, 54 failed. Mending them one by one had kept moving them, since most came from treefold's own mechanisms, or from an item's writes running twice.
A study grouped them by cause, and prototyped a rule for each group. Its patches passed 21 scripts with +693 and −879 lines, and the rule for accounts passed adapted ones.

| Rule | The prototype | What it cost |
|---|---|---|
| 1. [A probe changes no file](dry-probes.md) | +151, −130 lines. Eight kinds of writer kept their files, where none had. | 5 of 581 tests broke. Writes to a server stay real. |
| 2. [No lease, no overwriting](leases.md), and a failed repeat is undone | +281, −11. Seven scripts passed, and five new ones. | 0.3 ms a file and 30 ms a first call. It traced every worker, which broke four tests and was not kept. |
| 3. [A repeated set-up is stopped before it overwrites](repeated-set-ups.md) | +116, −477. Two scripts passed. | 15 of 91 tests broke, from seven programs that it refused. |
| 4. [On a resume, whatever might count does](whatever-might-count.md) | +10, −217. Five scripts passed. | 7 of 52 tests broke, and two timed out. |
| 5. [Workers run as their caller](accounts.md) | +19, −8. Seven programs gave the loop's answer. | Nodes need root. It trusted the claimed account, and was not kept. |
| 6. [A job never changes its arithmetic](one-arithmetic.md) | One line | Three tests broke. A job now needs a survivor of its kind. |

Small fixes to [files and rows](files-and-rows.md), [`out=`](paused-and-killed-publishers.md) and [pickles](what-pickles-lose.md) took the rest.

**Peers.** Dask, Ray, Spark and joblib were run on small versions of these programs. With no error, all four lost data to a cached reset and to write-backs, repeated an import's write, and lost a library's state, identity, a frame's attribute and sets' order.
All but joblib, which does not retry, left half records. None had written an exit handler's rows on return. Paused workers were not tried on them.

## Every fault

A second reader, who wrote none of the fixes, compared each row with its test's assertions. That was done by reading, so it does not show that the tests pass.

| Outcome | Faults | Meaning |
|---|---|---|
| Mended | 13 | The program gets the loop's result. |
| Refused by name | 16 | It gets an error that names the cause. |
| Narrowed | 23 | The tested cases are mended or refused, and a part is left. |
| Condition | 7 | No fix exists, so the contract names it. The journal has the argument. |
| Failed attempt | 4 | It stays a known bug. |

For A1 to A7 the outcome is a guest's, on a node that is not root. A group's root nodes have none of the seven, as [`test_groups_cluster.py`](../tests/sharing/test_groups_cluster.py) shows.

| Id | Fault | Outcome | Test or record |
|---|---|---|---|
| P1 | A probe empties the output of a consumed input | **Mended.** | [`test_so_does_one_whose_item_has_removed_its_own_input`](../tests/usercode/test_probes.py) |
| P2 | A short outage leaves a finished item's file empty | **Mended.** | [`test_a_probe_that_fails_after_it_has_emptied_its_file_leaves_that_whole`](../tests/usercode/test_probes.py) |
| P3 | A probe rewrites a file that `imap`'s loop reads | **Mended.** A repeat after a loss is Z3. | [`test_no_file_changes_once_the_loop_has_its_value`](../tests/usercode/test_probes.py) |
| Z1 | A node wakes after the call, and empties a file | **Narrowed.** Left: compiled writers that no tracer follows. | [`test_a_node_that_wakes_after_the_call_leaves_its_files_alone`](../tests/faults/test_leases.py), [`test_appends.py`](../tests/faults/test_appends.py) |
| Z2 | A repeat empties a file, and then misses its input | **Narrowed.** Left: compiled writers that no tracer follows. | [`test_a_repeat_that_fails_leaves_the_file_as_it_was`](../tests/faults/test_leases.py) |
| Z3 | An attempt opens a file that `imap` has yielded, and dies | **Narrowed.** Left as for Z1. The test shows that it never opens the file. | [`test_a_node_that_is_back_leaves_the_files_that_imap_has_yielded`](../tests/faults/test_leases.py) |
| Z4 | A call or a repair fails during a repeat | **Narrowed.** Left: the caller or that machine is lost. A repair's first attempts did not count as repeats, and now do. | [`test_a_repeat_that_fails_leaves_the_file_as_it_was`](../tests/faults/test_leases.py), [`test_a_repair_that_fails_leaves_the_file_as_it_was`](../tests/faults/test_failed_repairs.py) |
| S1 | A repeated set-up overwrites items' data | **Narrowed.** Refused before the write. Left: the error comes after the loss if it removes the file, or items have stopped waiting for it. Maps in `/dev/shm` are unseen, and so is compiled code without `ptrace`. | [`test_it_may_blank_old_data_but_not_an_earlier_calls`](../tests/usercode/test_set_ups_in_place.py) |
| S2 | It deletes their SQLite rows | **Refused by name.** Before the write, within S1's limits. A transaction that it leaves open in log mode is unseen. | [`test_it_may_change_no_row_again`](../tests/usercode/test_set_ups_in_place.py), [`test_nor_delete_them_from_a_large_database`](../tests/usercode/test_set_ups_in_place.py) |
| S3 | It writes other values each time | **Refused by name.** Before the write, within S1's limits. | [`test_it_may_blank_old_data_but_not_an_earlier_calls`](../tests/usercode/test_set_ups_in_place.py) |
| S4 | Fed programs overwrite one file as they end | **Narrowed.** An earlier call's file is kept. Within one call the error still comes after the loss. | [`test_nor_may_two_calls_programs`](../tests/usercode/test_output_at_the_end.py) |
| S5 | A set-up or an import writes to a server again | **Failed attempt.** The attempt is an earlier one. [The case that no fix exists](repeated-set-ups.md#the-faults) is made, but it stays a known bug. | [open-bugs.md](open-bugs.md) |
| O1 | A kill in HDF5's flush lets a rerun spoil another dataset | **Mended.** For the default driver, outside SWMR mode. The dataset that was being written can still be left unreadable. | [`test_after_a_kill_in_hdf5s_flush_the_rerun_spares_a_later_dataset`](../tests/storage/test_blocks_and_chunks.py) |
| O2 | On S3, a paused caller overwrites its successor | **Narrowed.** Left: a chunk whose bytes the successor did not change. Only a mock was run. | [`test_a_caller_that_wakes_leaves_its_successors_result`](../tests/storage/test_object_stores.py) |
| O3 | So does one in a netCDF-3 file that has no lock | **Refused by name.** | [`test_a_netcdf3_file_that_can_get_no_lock_is_refused`](../tests/storage/test_blocks_and_chunks.py) |
| O4 | A file that is held in memory lacks the result | **Refused by name.** | [`test_an_hdf5_file_in_memory_is_refused_unless_a_flush_writes_it`](../tests/storage/test_lasting_results.py) |
| U1 | Items read one file and write it back | **Narrowed.** Refused for Python's calls. Left: programs, compiled code, and two machines at one instant. | [`test_before_it_undoes_the_change_even_under_the_same_time`](../tests/usercode/test_lost_updates.py) |
| U2 | astropy's updates raise only after the loss | **Refused by name.** Before the write. | [`test_the_second_is_stopped_before_it_writes`](../tests/usercode/test_write_backs.py) |
| E1 | An exit handler's rows for a server are lost | **Narrowed.** The user's own is refused. Left: a library's. | [`test_and_a_handler_that_turns_to_a_server`](../tests/usercode/test_output_at_the_end.py) |
| E2 | A library keeps rows for its import's exit handler | **Refused by name.** Unless it has nothing to write yet when it is tried. | [`test_and_one_whose_import_has_left_the_handler_in_an_earlier_call`](../tests/usercode/test_output_at_the_end.py) |
| E3 | A pool's work is dropped after a partial read or a timed wait | **Mended.** | [`test_however_little_of_it_fn_has_waited_for`](../tests/report/test_output_is_not_lost.py) |
| E4 | A library's buffer has no way to be flushed | **Condition.** A. | [`test_rows_that_a_library_keeps_until_the_script_asks_are_lost`](../tests/answers/test_broken_conditions.py), [`test_rows_that_a_library_keeps_with_no_way_out_never_reach_the_script`](../tests/usercode/test_output_at_the_end.py), [files-and-rows.md](files-and-rows.md#exit-handlers) |
| V1 | Skipping hides a long outage, so sound items get stand-ins | **Condition.** Of `on_error`. The test's item always fails, which is how such an outage looks. | [`test_a_sound_item_that_cannot_be_told_from_a_bad_one_is_listed`](../tests/usercode/test_probes.py), [dry-probes.md](dry-probes.md#faults) |
| V2 | There is no wait if a program does the skipping | **Narrowed.** Left: a program that writes to tmpfs, where the test is skipped. | [`test_nor_does_one_whose_program_skips_it`](../tests/usercode/test_probes.py) |
| V3 | A fault strikes a sound item at every try | **Condition.** As V1. | [`test_a_sound_item_that_cannot_be_told_from_a_bad_one_is_listed`](../tests/usercode/test_probes.py), [dry-probes.md](dry-probes.md#faults) |
| K1 | A job starts again on another processor, with other bits | **Mended.** Only emulated kinds were run. Imitation brought a new known bug, the sign of a NaN. | [`test_a_job_that_has_lost_its_processor_waits_for_it_and_says_why`](../tests/usercode/test_kinds_of_nodes.py) |
| R1 | After a resume, a script finds later rounds' files | **Failed attempt.** The attempts are earlier ones. | [files-that-items-left.md](files-that-items-left.md#later-rounds-files) |
| R2 | A resume misses a variable with a computed name | **Narrowed.** Left: an installed library that holds no part of the name. | [`test_and_those_whose_names_it_puts_together_is_given_or_gets_through_ctypes`](../tests/checkpoints/test_hidden_inputs.py) |
| R3 | It misses a `-nt` that a shell puts together | **Mended.** It starts afresh. | [`test_a_shell_may_compare_times_by_an_operator_that_it_puts_together`](../tests/checkpoints/test_hidden_inputs.py) |
| R4 | It misses an empty folder that has gone | **Refused by name.** | [`test_an_empty_folder_counts_if_it_is_hidden_or_elsewhere_and_its_call_has_finished`](../tests/checkpoints/test_what_resumed_items_left.py) |
| R5 | It misses a printed, encoded or compressed `$TMPDIR` path | **Refused by name.** | [`test_or_if_anything_else_has_left_the_workers`](../tests/checkpoints/test_what_resumed_items_left.py) |
| R6 | It misses new bytes under the same times, beyond 4 GiB | **Mended.** It starts afresh. The test lowers the cap. | [`test_a_rebuilt_image_whose_files_have_fixed_times_is_compared_by_its_bytes`](../tests/checkpoints/test_hidden_inputs.py) |
| R7 | It misses writes by an earlier run's paused worker | **Narrowed.** Left as for Z1. | [`test_an_earlier_runs_worker_is_shut_out_or_its_damage_is_named`](../tests/checkpoints/test_other_runs.py) |
| R8 | It replaces a file that serves as a lock | **Mended.** | [`test_nor_of_one_that_items_have_locked_and_another_program_has_open`](../tests/checkpoints/test_other_runs.py) |
| B1 | Builds mix if a program is installed during the call | **Failed attempt.** The attempt broke three tests of sound programs. No script shows the fault. | [leases.md](leases.md#faults) |
| B2 | They mix if no tracer follows the program | **Narrowed.** Left: no `ptrace`, and compiled code in a job's first 0.1 s. | [`test_only_nodes_with_the_same_build_take_part`](../tests/usercode/test_programs_builds.py) |
| B3 | They mix for a script with no `#!` line | **Mended.** | [`test_only_nodes_with_the_same_build_take_part`](../tests/usercode/test_programs_builds.py) |
| B4 | They mix for a plug-in that is unloaded | **Narrowed.** Only on x86-64, and if the program names `dlclose`. | [`test_only_nodes_with_the_same_build_take_part`](../tests/usercode/test_programs_builds.py) |
| B5 | A shared library is rebuilt or replaced in the call | **Refused by name.** | [`test_a_library_that_is_replaced_in_the_task_that_loaded_it_has_to_be_alike`](../tests/usercode/test_rebuilt_libraries.py) |
| B6 | A relative `LD_LIBRARY_PATH` keeps to the first call's folder | **Refused by name.** | [`test_a_relative_library_path_gives_no_build_of_an_earlier_folder`](../tests/usercode/test_rebuilt_libraries.py) |
| A1 | Under another account, a library's hidden folder is the node's | **Narrowed.** Left: a node with a shared key that lacks the caller's home, or is a root that may not enter it. | [`test_a_library_gets_neither_the_owners_settings_nor_defaults_in_place_of_the_guests`](../tests/sharing/test_guests.py) |
| A2 | So are a program's hidden files | **Narrowed.** Left as for A1. | [`test_a_guests_program_is_refused`](../tests/sharing/test_guests.py) |
| A3 | So is all of a resolved or untraced `~` | **Narrowed.** Left as for A1. | [`test_compiled_code_does_not_take_a_guests_home_for_an_empty_one`](../tests/sharing/test_guests.py) |
| A4 | A program's refused write goes unnoticed | **Refused by name.** | [`test_a_file_that_only_the_guest_may_make_does_not_go_unnoticed`](../tests/sharing/test_guests.py) |
| A5 | Without `ptrace`, a closed folder looks empty | **Refused by name.** | [`test_a_node_that_cannot_trace_serves_only_its_owner`](../tests/sharing/test_guests.py) |
| A6 | `mkdtemp`'s folder is closed to the caller | **Refused by name.** | [`test_an_output_that_is_closed_to_the_guest_is_refused`](../tests/sharing/test_guests.py) |
| A7 | The umask closes outputs to the caller | **Refused by name.** | [`test_an_output_that_is_closed_to_the_guest_is_refused`](../tests/sharing/test_guests.py) |
| I1 | An item that has filled a cache comes back as a copy | **Mended.** | [`test_an_item_that_has_only_cached_values_is_itself_and_has_them`](../tests/answers/test_identity.py) |
| I2 | A `Persisted` gives a changed object's old state | **Refused by name.** | [`test_fetches_and_jobs_agree_after_a_change_to_what_a_fetch_gave`](../tests/answers/test_routes.py) |
| I3 | `is` is false deep in what `fn` captures | **Mended.** For containers and plain objects. Half a million such items take minutes. | [`test_an_item_is_itself_deep_in_what_fn_captures`](../tests/answers/test_identity.py) |
| I4 | A library's pickle drops an attribute | **Mended.** Private fields fall under condition B. | [`test_it_gives_the_loops_answer`](../tests/answers/test_lost_fields.py) |
| I5 | polars' categories get other codes | **Narrowed.** Refused if the code names `to_physical`. Other ways to read them fall under B. | [`test_the_codes_of_categories_are_refused`](../tests/answers/test_lost_fields.py) |
| I6 | A set arrives in another order | **Narrowed.** Left: a set in a checkpoint's file. | [`test_a_set_keeps_its_order_and_goes_on_alike`](../tests/answers/test_lost_fields.py) |
| L1 | Data in a library, or a cached call's effect on one, does not travel | **Condition.** B. The first two tests show the loss, and the third its remedy. | [`test_data_that_the_script_has_put_into_a_library_stay_behind`](../tests/answers/test_broken_conditions.py), [`test_so_does_what_a_cached_call_did_to_one_if_its_array_travels`](../tests/answers/test_broken_conditions.py), [`test_state_in_a_library_is_repeated_or_kept_apart`](../tests/answers/test_conditions.py), [what-pickles-lose.md](what-pickles-lose.md#each-fault) |
| L2 | A class that only compiled code holds is the import's | **Narrowed.** Its data travels. A replaced method or a new attribute falls under B. | [`test_a_class_that_only_compiled_code_holds_is_the_callers`](../tests/answers/test_conditions.py) |
| L3 | Workers' caches follow each call's globals | **Condition.** It is left so on purpose, as a rule of the contract. | [`test_a_call_follows_its_own_globals`](../tests/answers/test_conditions.py), [cached-functions.md](cached-functions.md#what-only-workers-have-cached) |
| L4 | A lone worker's cached function makes up a name | **Narrowed.** Refused if the name holds the process's id or the time. The rest falls under L3. | [`test_nor_a_name_from_the_process_or_the_clock`](../tests/usercode/test_cached_calls.py) |
| L5 | `fn` leaves state in a library | **Condition.** A. The first test shows the loss, and the second its remedy. | [`test_what_items_leave_in_a_library_reaches_only_their_own_worker`](../tests/answers/test_broken_conditions.py), [`test_state_in_a_library_is_repeated_or_kept_apart`](../tests/answers/test_conditions.py), [what-no-rule-can-see.md](what-no-rule-can-see.md) |
| H1 | A retried attempt leaves half a record | **Narrowed.** The call raises, and the half stays. Left: a killed worker whose item had flushed. | [`test_an_attempt_that_has_left_half_a_record_is_the_last`](../tests/usercode/test_whole_records.py) |
| H2 | A worker's row cuts the script's open line | **Failed attempt.** | [files-and-rows.md](files-and-rows.md#the-open-line) |
| H3 | Another worker's array splits a record | **Refused by name.** After the split. | [`test_another_workers_array_may_not_come_between_an_items`](../tests/usercode/test_whole_records.py) |
| T1 | In a traced worker, an ignored signal cuts a rare call short | **Narrowed.** `splice`, `sendmmsg` and `recvmmsg` now go on. Left: a `recvmsg` with room for ancillary data, other rare calls, and ARM. Two cures for all calls failed. | [`test_leased_calls.py`](../tests/faults/test_leased_calls.py), [bugs/tracing-cut-calls-short.md](bugs/tracing-cut-calls-short.md#without-a-filter) |
| C1 | A program breaks one of the contract's conditions | **Condition.** A and C. `max` over a NaN is now refused. Each other program has a test with the loop's value and the job's. | [`test_a_late_change_that_the_iterator_undoes_reaches_no_item`](../tests/answers/test_broken_conditions.py), [`test_distant_items_get_copies_of_a_list_in_a_librarys_private_field`](../tests/answers/test_broken_conditions.py), [`test_an_op_that_changes_an_object_gets_a_copy_which_a_helper_does_not_find`](../tests/answers/test_broken_conditions.py), [`test_a_global_with_no_pickle_follows_each_calls_import`](../tests/answers/test_broken_conditions.py), [`test_an_op_that_is_wrong_for_one_untried_value_gives_the_trees`](../tests/answers/test_conditions.py), [what-pickles-lose.md](what-pickles-lose.md#each-fault) |

Two protections were given up. A probe's writes on a server or through `srun` are no longer mended. Nor is [a cut item mapped again](pure-jobs.md#how-to-tell-that-items-write) if it writes only to a connection that it closes, or to a passing map in tmpfs.

## Sound programs that are now refused

There are 37 kinds, by the records' own counts. Three of them start afresh, and one may wait, where the others raise. Each has its step in [the changelog](../CHANGELOG.md#to-upgrade-from-commit-e7ff702b).

| Cause | Kinds | They are |
|---|---|---|
| Builds | 2 | Workers' builds of one library that differ, even in the length of their folder's name. A relative `LD_LIBRARY_PATH`. |
| Set-ups | 8 | [Six programs of the tests](repeated-set-ups.md#sound-programs-that-are-now-refused), three of which never gave the loop's file, and two by reasoning |
| Resumes | 5 | [Two refused, and three that start afresh](whatever-might-count.md#sound-programs-that-no-longer-resume) |
| Accounts | 5 | [Four of a guest's, and a closed folder](accounts.md#faults) |
| Arithmetic | 1 | A job that has lost its kind of processor, whose bits would have been the same on another |
| Files and rows | 7 | [Their list](files-and-rows.md#sound-programs-that-are-now-refused) |
| `out=` | 2 | [Their list](paused-and-killed-publishers.md#sound-programs-that-are-now-refused) |
| Values | 7 | [Six](what-pickles-lose.md#each-fault), and a captured dual tensor whose tangent is never asked for |

Besides, items that overwrite files now wait for a paused caller, and a debugger cannot attach to a traced worker.

## The older cases

528 programs that treefold once got wrong were run at 4e8524de, at a load of 60 to 160. 26 failed, and none by a wrong answer or a loss.

| Why it fails | Cases |
|---|---|
| Rule 6 overturns it: the job waits for its own kind of node. The changelog has the step. | `merge_on_other_kind`, `pause_deletes_saved_work` |
| e7ff702b gives the same refusal. | `resumed_value_differs`, `views_inside_a_value_come_apart`, `overwritten_outputs_stop_a_resume`, `sparse_read_called_impure` |
| An earlier change overturned it, as its entry in `bugs/` says. | `replanned_merge_overlaps`, `package_installed_after_a_mismatch` |
| It shows a known fault of speed or memory. | `rows_of_a_small_table_are_too_large`, `captured_stream_with_responses_crawls`, `growing_item_passes_memory` |
| It lacked a package index, libfuse, an older release, or a treefold that its own Python can import. | `devito_4_8_20`, `failed_stat_keeps_an_old_chunk`, `retried_write_loses_an_hdf5_chunk`, `new_release_deletes_the_old_ones_outputs`, `gateway_crashes_the_head_on_debians_python`, `slow_pythons_of_others_fail_a_job` |
| It passed with treefold on `PYTHONPATH`. | `package_upgraded_under_a_caller`, `own_python_keeps_a_stale_library_path` |
| It passed when it was run again. | `full_disk_loses_rows_of_a_kept_file`, `k2_consolidated_store_hides_the_mark`, `resume_forgets_writes_to_shared_items`, `spack_installed` |
| It ran out of time twice. One of its three rounds, run alone, lost no record in 127 s. | `leaving_node_loses_saved_items_records` |
| It ran out of time, at e7ff702b too. Side by side, a smaller job like it took 9.0 s for e7ff702b's 7.5, in one run. | `on_error_fails_with_few_good_items` |
| It ran out of time, and was not run again. | `rising_priorities_silence_the_nodes` |

The 60 cases of churn, faults, sharing and stalls measure time, so they ran at 5e973518, two at a time on each eight cores. 59 passed.
`paused_caller_loses_replaced_cluster` fails in the same way at e7ff702b: all its nodes lose power, and since 436c3be3 a job waits out silence.
The main job under faults kept every promise on a new seed, 270110, with 378 calls and 50 faults.
