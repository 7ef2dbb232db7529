# An item that waited for its paused caller was killed in mid-file
- **Found by:** reading, and then confirmed by its test.
- **How it showed:** An item wrote a header, and waited for a lease to add its rows. Another job needed its memory, so it was killed. Its next attempt skipped the existing file, and the call returned with only the header there.
- **Cause:** A worker at the fence was ended for a queued job, whatever it had begun.
- **Fix:** It is ended only if its task is known to have changed nothing: Python has made no change, the kernel has counted no written byte, and it has no program or connection.
- **Cost:** A job that needs the memory of any other such item waits until the paused caller goes on or is cancelled. Never to end one was simpler, but most items compute first and write last, and those still make way.
- **Test:** `tests/faults/test_held_items.py::test_another_job_gets_its_memory_only_if_it_has_changed_nothing`
