# A cached output folder differed in each worker, and a cached work file's name did not

- **Found by:** independent model testers (`cached_output_folder_differs_in_workers`).
- **How it showed:** The run's folder held 0 files of 8. Workers overwrote each other's work file.
- **Cause:** A cached unique name may be for the run or for the process, and the function's text is the same for both.
- **Fix:** A path is still made again and any other name still travels, but workers see how they are used. A file left under a worker's own path is refused, unless Python read it back, or the caller's folder has one of that name and it was not appended to. So is one that the caller's has, if Python rewrote it and its time of access shows that nothing read it. A program counts as reading all of a work folder that it runs in or is given. A file under a shared label is refused once the driver hears that two workers have written and read it for different items.
- **Attempts that failed:** Taking a digit in the name for the item's refused `shot3/ID.npy` and `ID_alpha.npy`. An output that `fn` reads back stays open: its calls are those of a work file, which the test requires to pass. Linking what is left into the caller's folder was weighed and dropped: a second call would have to replace the caller's files, also its own work files, and a node may not have that disk.
- **Cost:** An audit hook in workers that meet such a cache, and a question to the driver for each task that reads back a labelled file. A solver's unread leftovers under new names are refused, and `cache_clear()` is the remedy. If the caller's cache is empty nothing is checked, since that is how a worker asks for its own work space. A work file that only compiled code opens is not seen.
- **Test:** `tests/usercode/test_caches.py::test_a_cached_unique_path_is_for_work_and_not_for_outputs` and the next
