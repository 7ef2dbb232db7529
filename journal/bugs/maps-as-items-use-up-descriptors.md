# Memory maps as items used up descriptors and time
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Under `ulimit -n 1024`, a generator of 1,500 small maps and a list of 600 large ones raised `OSError`. A list of 200 cost the caller 2 s, and one of 1,200 cost 36.
- **Cause:** A drawn record that does not own its memory is never let go. Each large map's file is held open a second time, and for each the caller parses all of `/proc/self/maps`.
- **Fix:** Beyond 64 small maps, drawn ones are copied and dropped. A large map's file is reached through the map's own descriptor if its path is gone. The last table of maps serves while `/proc/self/map_files` confirms its line, and one look at many descriptors serves several closes. 200 maps take 1.3 s, and 1,200 take 5.9.
- **Cost:** A generator of large maps still takes a descriptor for each, and the error names `ulimit -n`. A map made with `trackfd=False` whose file is removed in mid-job counts as changed.
- **Test:** `tests/test_large_jobs.py`: the two rows of maps
