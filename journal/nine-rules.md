# Nine rules in place of guesses

## The problem

The README of f0e4781 listed 7 kinds of lost data and 30 of wrong answer. Mending them one by one did not converge. Each cure guessed what a program meant, to spare it a refusal,
and the next tester found a program on the other side of the guess: [bugs/](bugs) has many such chains. The source had grown by 20,000 lines that way.

The rules go by facts, and refuse by name where the facts do not decide. No rule got an exception to save a test.

| | Rule | Remedy for its refusal |
|---|---|---|
| 1 | [Code that a loop would not run runs under the tracer](code-that-runs-again.md) | `--no-guard` |
| 2 | [A module that only workers import binds its worker to one call](modules-that-only-workers-import.md) | Import it in the script |
| 3 | [A save is used only if the files that its items left are unchanged](files-that-items-left.md) | `ignore_files=` |
| 4 | [In a copy of the working folder, only a new or emptied file is the job's own](copies-of-the-working-folder.md) | `cp` for `mv`, or a shared folder |
| 5 | [A cached function runs in each worker, and all must agree](cached-functions.md) | Capture the value, or `scratch=` |
| 6 | [`op` may not change what a value holds twice](held-twice.md) | `.copy()` |
| 7 | [An open file that cannot be flushed is unfinished](unfinished-files.md) | Close it, or `ignore_files=` |
| 8 | [Records and prints are handled in the caller](logs-in-the-caller.md) | Install the handler in `setup=` |
| 9 | [An item may not leave `os.environ` changed](left-variables.md) | `scratch=[os.environ]` |

What no rule can see became [the contract's conditions A to E](../docs/contract.md#your-side).

## Designs that failed

**Send modules by value,** so that no worker imports the user's code. Of 18 ordinary modules, chosen to probe it and all right at f0e4781, four were silently wrong: a JAX pytree class (8 for 16),
erfa's leap seconds (296 for 304), a YAML resolver and a SQLite adapter. Seven failed: a numba overload, a pandas accessor, msgspec, a C library's set-up, a CSV dialect, a colour map and a numpy shim.
Dataclasses, enums, pydantic, attrs, plain numba, torch and loggers worked. What an import does to a library lies in no namespace.

**Let the caller import what only `fn` imports.** It passed 93 of 101 tests of modules. But the import would run in another thread, without what `fn` had set up, and after the job's settings were taken,
so a setting that it made would be lost. That was reasoned, and not run.

**Start new workers for every call.** These are seconds for a repeated call of 8 items on 4 workers, on four cores of a very busy machine: medians of 3 calls, and of 38 and 18 in the first two columns.

| | Tiny | Own module | scipy | torch | Devito | JAX | numba |
|---|---|---|---|---|---|---|---|
| f0e4781 | 0.03 | 0.03 | 0.04 | 0.07 | 0.12 | 0.13 | 0.04 |
| New workers | 0.07 | 0.15 | 1.35 | 2.39 | 1.39 | 2.51 | 2.92 |
| Forked from a zygote that has the library | | | 0.09 | 0.19 | 0.32 | 0.36 | 2.06 |

Rule 2 ends the same listed bugs, and only the programs concerned pay. Only new workers would also end `librarys_cache_serves_a_later_job`.

A fourth was only reasoned about: no `ptrace`, and a list of inputs from the user. A forgotten input would resume with old values. The tracer reports facts, and it was their interpretation that bred bugs.

## What the prototype foretold

A prototype of 335 lines ended all 7 losses and 22 of the wrong answers. Of 244 whole programs it newly refused 3, and made none wrong.

The estimate was that the rules would delete 1,800 lines and add 500. That was wrong: their nine main commits deleted 3,125 lines of source and added 3,394.
Rule 5, with the rollback after `verify=`, grew it by 657 lines, while rule 3 shrank it by 382 and rule 9 by 226.

## What became of the 37

A model developer who had written none of the rules ran the scripts of f0e4781's `tests/known_bugs` against the merged rules. L and W number that README's lines.
"Passes" means that the script exits with 0, which some do after a refusal. "Refused" means that it ends in the rule's error, which it did not know.

| | Kind | Scripts | Outcome | By |
|---|---|---|---|---|
| L1 | An import empties a file | `untraced_import_empties*` | Passes | 1 |
| L2 | The trial of `op` writes | `op_reaches_its_writer*` | Passes | 1 |
| L3 | An unknown library's buffer | `unknown_buffer*` | Passes. A few buffers are still unseen | 7 |
| L4 | Rows that a `__del__` writes | `batch_that_leaves*` | Passes | 7 |
| L5 | Results in a log | `rows_in_a_log*` | Refused | 3 |
| L6 | A handler keeps records from the script's | `own_handler_keeps*` | Passes | 8 |
| L7 | A handler in memory | `handler_in_memory*` | Passes | 8 |
| W1 | A default in `os.environ` | `guarded_default*` | Passes | 9 |
| W2 | An import reads a value | `new_worker_imports*` | Refused | 2 |
| W3 | A module outlives a call | `next_call_takes*`, `second_import_repeats*` | Pass | 2 |
| W4 | A cached output folder | `unfilled_output*`, `output_that_is_read_back*`, `program_writes_an_output*` | Refused | 5 |
| W5 | A stale input is touched | `touched_input*` | Passes | 4 |
| W6 | It is linked or staged | both `stale_input*` | Pass | 4 |
| W7 | Plug-ins, the script's text, a later round's files | `unwatched_facts*`, `caller_reads_a_later*` | Pass. A folder's mtime is condition D | 3 |
| W8 | Removed outputs | `script_lists_too_few*`, `finished_calls_purged*` | Refused | 3 |
| W9 | A template, a cut table | `volume_from_a_template*`, `table_cut*` | Refused | 3 |
| W10 | Short listings | `removal_near*`, `cleared_logs_in*` | Refused | 3 |
| W11 | A joined table | `table_put_together*` | Refused | 3 |
| W12 | Renamed folders | `redone_rounds*`, both `guarded_rename*` | Refused | 3 |
| W13 | A signal cuts a call short | `traced_recvmsg*` | Still shows | E |
| W14 | A stale copy without `ptrace` | `untraced_c_library*` | Refused | 1, then 4 |
| W15 | A write that looks like a read | none | Unchanged | A |
| W16 | A child's builds | `childs_build*` | Still shows | D |
| W17 | `is` | `item_that_lies_deep*`, `op_changes_what*` | Still show | B, A |
| W18 | A cached value arrives altered | `cached_value_arrives*` | Passes. A value with a numpy array is condition B | 5 |
| W19 | A cached set-up is skipped | `cached_set_up*` | Passes. The same | 5 |
| W20 | A cached work folder | `cached_work_folder*`, `compiled_code_shares*` | Pass | 5 |
| W21 | `sys.stdout` is a file | `modules_redirected*` | Passes | 8 |
| W22 | A cache draws in a thread | `cache_fill_draws*` | Passes | 5 |
| W23 | A shared list, an iterator's change | `list_that_two_librarys*`, `iterator_undoes*` | Still show | A |
| W24 | A generator in a cached value | `generator_inside*` | Passes | 5 |
| W25 | A subclass of `Dataset` | `datasets_subclass*` | Passes | It gets `Dataset`'s reducer |
| W26 | A part is added twice | `one_series*`, `slice_is_added*` | Refused | 6 |
| W27 | Stale views | `none_beside*` | Refused | 6 |
| W28 | `np.add` widens a sum | `two_dead_shots*` | Refused | A check of its own |
| W29 | A set's order | `set_of_numbers*` | Still shows | B |
| W30 | `op` is not associative | `k7_op_wrong*` | Still shows | C |

Eight more scripts showed gaps that only the manual listed. Four now pass: kernels that call each other, a `__setstate__` that reads its global, a cache of `setup`'s, and `type` of a large global.
`fn_leaves_a_list*` and `librarys_cache*` break condition A, and `alias_inside*` and `class_that_a_library*` B.

That check led to two changes:

- `max` on integers and `operator.add` on `Counter`s were refused without `ptrace`, since they are tried. A trial in which `op` and every part of the values are Python's or numpy's own runs none of the user's code, so it now needs no tracer.
- Rule 4 passed over what a module reads that only `fn` imports.

## The scripts on code and values

Every script in `tests/known_bugs/code` and `values` was run, with three from `files`. `recorded_warnings_are_missing` has been [mended](logs-in-the-caller.md), and is left out here.

| Outcome | Scripts |
|---|---|
| Refused by rule 5, and now a test | `changed_cached_value_without_a_pickle`, `unfilled_output_folder_differs` |
| Refused as a write, and now a test | `cached_reader_goes_on_in_each_worker` |
| Refused by rule 2, and now a test | `late_import_sets_its_variable_again` |
| A: an item changes what another reads | `fn_leaves_a_list_in_a_library`, `list_that_two_librarys_objects_share_is_changed`, `iterator_undoes_a_late_change`, `op_changes_what_it_compares` |
| A, between two calls: the first one's items fill a cache that the second one's read | `librarys_cache_serves_a_later_job` |
| The same, with a cache of the user's | `cache_that_workers_filled_is_forgotten`. [A refusal was built and taken out](cached-functions.md#what-only-workers-have-cached) |
| B: a set's order, `is` | `set_of_numbers_changes_its_order`, `item_that_lies_deep_is_not_itself` |
| B: a library's module is pickled as its name, which drops what the script put into it | `alias_inside_a_library_is_ignored` |
| **Open,** but [mended](bugs/walk-over-libraries-took-uncounted-memory.md) for registries that Python can see | `class_that_compiled_code_holds_is_the_imports` |
| C | `k7_op_wrong_only_on_later_values` |
| D | `childs_build_is_not_compared` |
| `ImpureFunction`, for a sound program | `entry_that_no_item_shares*`, `fill_that_keeps_no_kernels_draw*`, `late_import_registers_twice`, `lazily_imported_plug_in*`, `load_of_a_cached_dataset*`, `wave_reader*`, `op_that_only_counts*` |
| `NotSerializable`, likewise | `late_import_fetches*`, `limit_computed_from_the_time*`, `modules_file_lock*`, `patch_is_refused*` |
| Another error of treefold's | `call_begins_without_a_new_package` (`EnvironmentMismatch`), `module_that_rewrites*` (`JobError`), `op_that_reads_a_keys*` (`NotAssociative`), `kernel_that_adds_zeros*` (`TypeError`) |
| Python's or a library's error, with no wrong value | `import_begins_in_another_folder` (`FileNotFoundError`), `quantity_changes_its_registry` and `result_cannot_be_resized` (`ValueError`), `unused_packages_record*` (`UnicodeDecodeError`) |
| The right value, at a cost | `op_that_looks_up_objects*` (time), `small_equal_arrays*` (bytes), `import_makes_stray_run_folders` (empty folders) |

## What neither a rule nor a condition covers

- A cached function makes up a name in a job's only worker, and the script then makes up another. That is refused only if the call makes an empty folder, and gives another name when it runs again at once.
- An import that only workers make replaces a variable, and the script sets that to the same value before each call. A loop would replace it only in the first.
- The size of a table that each round appends to, when an earlier round resumes. [A read of it is refused](files-that-items-left.md#later-rounds-rows).

## Older checkpoints

treefold's own build is a fact of a job, so one wheel has never resumed another's save: `read_checkpoint` opens it, and the call starts afresh beside it. That stays, since an older save has no record of its items' use of the network.
With that fact equal, as between editable installs, 7 of 9 kinds of job that f0e4781 had saved resumed. The two with a filled `functools` cache started afresh. So did all nine of b040fc4's, whose digests of functions differ.
`tests/checkpoints/test_earlier_releases.py` kills a job under each of the two, and runs it again.
