# A cache kept its draws in a file

- **Found by:** an independent model tester.
- **How it showed:** A cached function saved a seeded item's draws and returned the path in a list. The sum was wrong, with no error.
- **Cause:** The [trial under other seeds](cache-fill-moved-a-seeded-items-draws.md) compared only the value, and wrote the file again.
- **Fix:** The trial is stopped before Python writes a file or the user's code starts a program, and the job is refused.
- **Cost:** So is a fill that draws and only uses a work file. Writes by compiled code are not seen.
- **Test:** `tests/answers/test_draws_of_caches.py::test_a_fill_that_keeps_its_draws_in_a_file_is_refused`
