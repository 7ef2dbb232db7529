# Records and prints are handled in the caller

**Problem.** Each worker imports the user's modules again, and so installs their log handlers again. At f0e4781 handlers were sorted into kinds, of which some stayed in the worker and some were left to the caller.
A handler that kept its records in memory gave the script none, and one that `dictConfig` installed kept all records from the script's own. Rows that `fn` printed to a redirected `sys.stdout` came tagged, with equal ones folded.

| Option | Outcome |
|---|---|
| All handlers run in workers | A log with mode `"w"` [was overwritten](bugs/workers-shared-a-modules-log-handlers.md) |
| They run there, and the record is forwarded too | [16 rows for 8](bugs/own-handler-got-records-twice.md) |
| They run in the caller, on records flattened to JSON | [0 rows of 8](bugs/own-handler-lost-its-rows.md) from a handler that reads a dict in `extra`, and from one that uses SQLite |
| Sort them by kind (f0e4781) | The two losses above |
| **They run in the caller, on pickled records, and their errors fail the job** | Chosen. A prototype passed all 20 test rows of modules' logs |

The third option failed for two reasons, and the chosen one answers both. Each of `args`, `extra` and the context variables travels as its own pickle, with text in its place if that fails.
And `logging` only prints a handler's error, so SQLite's refusal of another thread lost rows unnoticed: now it is the job's error.

Records are forwarded from `Logger.callHandlers`, since `dictConfig` and `force=True` remove a forwarding handler. The import's handlers stay on their loggers but get nothing, since code that finds none may start the log anew.

**What broke after the merge.**

- To find the modules that hold a context variable, a worker read each module's `__dict__`. That fetched all the script's globals, and the record was lost where that raised. It now reads them without fetching.
- A print to a user's wrapper of the terminal landed inside the progress bar, since only the console's lines cleared it.

**Logs that the job sets up.** Half an hour of ordinary programs, each compared with its loop, showed that the rule covered only set-up at an import.

| Program | Its log |
|---|---|
| `if not logger.handlers` adds a `"w"` file, in the script and in `fn` | 3 lines of 9: workers found no handler, and emptied it |
| `basicConfig(filename=...)` in `fn`, `setup` or a late import | None: a worker's root always had a handler |
| A cached function adds a handler, over three calls | 48 lines for 24: the cache ended with the job, and the handler did not |
| `fn` sets a level | None: the caller applied its own |
| The script adds a loguru sink, or calls `captureWarnings` | None |

Now a worker's logger has a stand-in where the caller's has a handler, and a worker in which the job's code leaves a handler or a level serves only that job. Undoing those at the job's end would
spare new workers, but would not keep two running jobs apart (reasoned). loguru's records travel whole, to the sinks that the worker lacks.

**Cost.** A handler that is tied to a thread, or is meant to raise into `fn`, must be installed in `setup=`. A log file no longer has the node's name in each line, unless its format asks for it.
5,000 records from 3 workers to a file took 420, 417 and 412 ms at f0e4781, and now take 299, 316 and 252. Those are alternating runs, each the median of three calls, on four cores of a machine with a load of about 60 on 32.

**Files and pipes.** The process's own streams counted as the console, so `python script.py >rows.csv` got no row of 8 as it was printed. Now only a terminal does. A batch job's log loses its tags and folding, on both streams, since `2>dead.txt` holds rows as well.
The node also altered text: it replaced bytes that were not UTF-8, ended each task's last line, and broke lines at 64 KiB. It now sends bytes, keeps lines of 8 MiB whole, and ends a line only for a worker that has died.

**Warnings** travel as records, whether or not the caller records them, since a submitted job may be running before `catch_warnings` begins. The caller does not filter them again, or it would undo a filter that `fn` sets.

**Saves.** A resumed item logs nothing again, which loses nothing if its records reached the handlers before it was saved. A save waited only 1 s for them, and did not ask whether a handler had raised.
A test with a handler that blocks showed items saved with none of their records handled. Now a save waits for the handlers and streams, and is left out if one has failed or is stuck.
So a slow handler or reader delays saves. To store the records and replay them would instead double the rows of a handler that writes to a database.
