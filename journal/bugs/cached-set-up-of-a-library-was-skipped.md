# No worker ran a cached set-up that returned what it had loaded
- **Found by:** an independent model tester.
- **How it showed:** After a trial item in the caller, a table of leap seconds was missing in workers: 296 for 304, with no error. `spiceypy.furnsh` and astropy's `add_enabled_units` gave the library's error. b040fc4 was right.
- **Cause:** [The entry travelled](cache-travelled-empty.md), and the library's state did not.
- **Fix:** Each worker [makes the call again with writes stopped, and the values are compared](../cached-functions.md).
- **Tried:** If a cached function, or a helper that it named, dropped the result of an installed package's function, each worker ran it again and kept the caller's value. That mended these cases.
- **Why it was taken out:** A second independent model tester showed that it lost data. One `click.echo` made a function a set-up, and its whole body ran again. One that created the output volume left 1 trace of 40, and one that cleared the output folder 36 files of 41, with no error. A second `load_dotenv` undid the script's later variable, a loader that appended to a list was refused, and a slow function ran again in every call. A call's name does not show whether it is safe to repeat.
- **Test:** `tests/usercode/test_cached_calls.py`. The rows "volume is not created again" and "folder is not cleared again" of `tests/answers/test_cached_set_ups.py` fail with the attempt.
