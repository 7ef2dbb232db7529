# Memory maps as items use up descriptors and time
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Under `ulimit -n 1024`, a generator of 1,500 small maps and a list of 600 large ones raised `OSError`. A list of 200 cost the caller 2 s, and one of 1,200 cost 36.
- **Cause:** A drawn record that does not own its memory is never let go. Each large map's file is held open a second time, and for each the caller parses all of `/proc/self/maps`.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/limits/generator_of_maps_runs_out_of_descriptors.py`, `tests/known_bugs/limits/list_of_maps_doubles_descriptors.py`, `tests/known_bugs/limits/list_of_maps_costs_quadratic_time.py`, expected to fail.
