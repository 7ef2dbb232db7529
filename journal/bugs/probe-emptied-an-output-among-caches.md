# A probe emptied an output under XDG_CACHE_HOME
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** After an outage of two seconds, a finished item's file was empty.
- **Cause:** All under a variable's folder counted as a library's cache, for every check.
- **Fix:** Only named libraries' own folders and files do: the known ones in `XDG_CACHE_HOME`, a variable's folder that has its library's name, and files such as numba's `.nbi` anywhere.
- **Cost:** Any other cache is checked as an output is. `ignore_files=` lists it.
- **Test:** `tests/usercode/test_probes.py::test_nor_one_in_a_folder_that_a_variable_names`
