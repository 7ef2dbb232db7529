# A cached output folder differed in each worker, and a cached work file's name did not

- **Found by:** independent model testers (`cached_output_folder_differs_in_workers`).
- **How it showed:** The run's folder held 0 files of 8. Workers overwrote each other's work file.
- **Cause:** A cached unique name may be for the run or for the process, and the function's text is the same for both.
- **Fix:** A path is still made again and any other name still travels, but workers see how they are used. A file left under a worker's own path is refused, unless Python read it back, or the caller's folder has one of that name and it was not appended to. So is a file that is named only by a shared label, and is written and then read, removed or given to a program.
- **Cost:** An audit hook in workers that meet such a cache. A solver's unread leftovers under new names are refused, and `cache_clear()` is the remedy. If the caller's cache is empty nothing is checked, since that is how a worker asks for its own work space. A work file that only compiled code opens is not seen.
- **Test:** `tests/usercode/test_caches.py::test_a_cached_unique_path_is_for_work_and_not_for_outputs` and the next
