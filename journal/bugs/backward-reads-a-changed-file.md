# `backward` reads a data file that has changed
- **Found by:** an independent model tester, on the changes since 9f12bb3f. **It is still open.**
- **How it showed:** 80 for 4. The weights were 0, so the loss was 0 for any data.
- **Cause:** The second job reads files anew, and only the sum shows a change.
- **Weighed, and not built:** Each task could tell of the files that it opens, but that is a message for each, and misses compiled code and `serial_map_reduce`. A digest of what the graph saves misses Python's numbers, and hashes every wavefield.
- **Script:** `tests/known_bugs/values/backward_reads_a_changed_file.py`
