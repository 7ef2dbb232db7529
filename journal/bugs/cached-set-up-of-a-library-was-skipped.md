# No worker ran a cached set-up that returned what it had loaded
- **Found by:** an independent model tester.
- **How it showed:** After a trial item in the caller, a table of leap seconds was missing in workers: 296 for 304, with no error. `spiceypy.furnsh` and astropy's `add_enabled_units` gave the library's error. b040fc4 was right.
- **Cause:** [The entry travelled](cache-travelled-empty.md), and the library's state did not.
- **Fix:** If a cached function, or a helper that it names, drops the result of an installed package's function, a worker runs it at the first use of each entry and keeps the caller's value. Its draws do not count. Only to compute the entry again would lose the caller's changes to it.
  Left out are the standard library, libraries whose settings travel, and functions named for output, such as `imwrite`.
- **Cost:** Such a function runs once in each worker and job, as at b040fc4. So it needs its files on the nodes, writes again any file that it writes, and its writes to captured state are refused.
- **Test:** `tests/answers/test_cached_set_ups.py`
