# Lost updates, lost rows and torn records

Nine known faults lost what items wrote, with no error. A study ran small versions of them on Dask, Ray, Spark and joblib. All four lost data to write-backs,
none had written an exit handler's rows on return, and all but joblib, which does not retry, left half records.

| Id | Fault | Outcome | Test, in `tests/usercode` |
|---|---|---|---|
| U1 | Items read one file and write it back | Refused before the write, for Python's `open`, `os.rename` and `os.replace` | `test_lost_updates.py` |
| U2 | astropy's updates raise only after the loss | Refused before the second write | `test_write_backs.py::test_the_second_is_stopped_before_it_writes` |
| E1 | An exit handler writes to a server | Refused | `test_output_at_the_end.py::test_and_a_handler_that_turns_to_a_server` |
| E2 | A library keeps rows for a handler of its import's | Refused | `test_and_one_whose_import_has_left_the_handler_in_an_earlier_call`, there |
| E3 | A pool's work is dropped after a partial read or a timed wait | Mended: the task waits | `tests/report/test_output_is_not_lost.py::test_however_little_of_it_fn_has_waited_for` |
| E4 | A library's buffer has no `close`, `flush` or handler | No fix: condition A of the contract | `test_rows_that_a_library_keeps_with_no_way_out_never_reach_the_script` |
| H1 | A retried attempt leaves half a record | Raises, as the loop does | `test_whole_records.py` |
| H2 | A worker's row cuts the script's open line | The attempt failed | `tests/known_bugs/output/line_left_open_beside_a_watched_job_is_cut.py` |
| H3 | Another worker's array splits an item's record | Refused | `test_whole_records.py` |

21 of the new tests fail at e7ff702b. The rest show sound programs, which pass on both.

## Write-backs

The prototype compared a file's size and time at `open(path, "w")`, and the bytes under `"r+b"`. It had four gaps.

| Gap | Now |
|---|---|
| Two workers could both look, and then both write | A machine's workers take turns, by the name of an abstract socket. A lock on the file would meet the user's own. A turn is waited for 5 s at most, since its holder may be paused. |
| A write of equal size within one tick of the clock leaves the time as it was | A file that is under 2 s old also has its first 64 KiB compared |
| Its subclass of `FileIO` was unknown to the check of open files, and text files were not covered | The raw file's own methods are replaced |
| The advised way, a new file and a rename, was not seen | `os.rename` and `os.replace` are checked too |

We considered a compare-and-swap at the caller, which would be atomic between machines. It costs a round trip for each write, and a worker that dies between its claim and its write would get a sound job refused. It was not built.

A rename that brings the bytes which are there already passes, since workers may all renew one stale cache. So two items that both count from 5 to 6 that way go unnoticed.

| Processor time in a worker, best of five, on a busy machine | e7ff702b | Now |
|---|---|---|
| Open and read a small file that is fresh | 18 µs | 29 to 35 µs |
| Read it, and write it anew | 0.3 ms | 0.44 to 0.56 ms |
| Update it in place | 24 µs | 110 µs |
| Append a byte | 0.4 µs | 0.9 µs |

astropy writes arrays with `tofile`, which that check does not see. Its hook now tells the caller which parts it is about to write, in the same turn as the write.

## Exit handlers

A library's handlers from an import were not tried because that "would cost nearly every job a fork and a tracer". That guess was wrong. Importing 26 modules of scipy, pandas, torch, JAX, Devito and others registered 28 handlers, and none names a way to write a file.
So one that does is tried after every task, also in later calls. Of a library's handler only files count, since it may just be closing a connection.

In the trial a connection to a server is replaced by `/dev/full`, so the tracer also sees a plain `write` to it, as TLS makes.

E4 has no fix, since nothing tells such a buffer from any other state of a library. A loop's process never writes it either, unless the script calls the library afterwards, and that is state which `fn` has left.

## Records

To undo half a record, a worker would have to cut the file back, which can remove what another has appended meanwhile. To drop a binary file's buffer would spoil a `GzipFile` around it.
The prototype marked the error as one not to retry, only for a binary `with`. Now any half that has gone out counts, and the error names the file.

For split arrays, a lock until the file is closed had been [tried](open-bugs.md): items that compute between their arrays took 8.3 s for 2.3 s, and it holds on one machine only. To hold arrays back gave [wrong answers](bugs/appended-arrays-were-held-back-or-lost.md).
A worker now compares the offset of each write with the end of its item's last array, which costs no wait.

A tester's programs changed three things. Under `on_error` every exception is tried again, and a half was hidden, so that is checked too. A solver's log that is opened with `"ab"` and given a heading lost its retry, so whole lines of text no longer count once the descriptor is taken.
And a file that a solver had changed in a `TemporaryDirectory` could not be written again, although no other item can reach it.

## The open line

We let a job end while its rows were still put by behind the script's line. The script of the known bug then passed. But the call returned before its rows were written, a script that never ended its line lost them, and 6 of 17 nearby tests failed.
A line that is cut is the smaller harm, and it is what a loop gives when it runs at that point.

## Sound programs that are now refused

Seven kinds. The changelog has the step for each.

1. An item overwrites a file outside its `$TMPDIR` that its own program has changed since it read it, or items rewrite one stale file in place with equal bytes.
2. An exit handler only says goodbye to a server.
3. A library's handler from an import writes a file that nobody needs.
4. A pool's call is given up and never ends.
5. An error that would be retried comes while a binary appended file is open, although its records are whole.
6. It comes after half a line of a log has been flushed.
7. Workers append several arrays each to one file, and each array is a record by itself.
