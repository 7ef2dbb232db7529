# Files that `fn` left open were never closed, or closed too late
- **Found by:** an independent model tester (`netcdf_files_that_fn_writes_stay_empty`, `cached_output_file_loses_its_records`, `cached_netcdf_file_gives_the_last_iterations_model`, `call_returns_before_workers_close_its_files`).
- **How it showed:** netCDF files held 0 of 8 records, and a cached gzip file only its header. Later calls read an earlier model through a kept handle, or the caller met a worker's lock.
- **Cause:** Workers unloaded a job after its call had returned, collected cycles only when the heap had grown, and were killed with no clean-up.
- **Fix:** A worker notes the files that each task leaves open. It collects cycles if one can be written to, and again as it unloads the job, and ends if one is open even then. Its node tells the caller, which waits. An idle worker unloads before it is ended, also when its node leaves. Another tester then showed a file that `atexit` held, and a kill for another job's item. So the objects over a file that is still open are closed, outermost first, and a worker with open files serves no other call. A third showed a Parquet writer, so libraries' `close` methods that tasks gave to `atexit` run too. At first the user's ran as well, and one from a module's top level deleted the caller's files. On Python 3.12 a gzip file's buffer refers back to it, and was closed first. Running other exit handlers was rejected: a module's may delete the caller's files.
- **Cost:** Two listings of descriptors a task, and one more message. Only calls that leave a file open wait, for at most 30 s. Their workers are not shared with the caller's other jobs. A worker that is killed in mid-item [fails the job](buffered-output-was-lost.md) if a library buffers for such a file.
- **Test:** `tests/usercode/test_files_left_open.py`
