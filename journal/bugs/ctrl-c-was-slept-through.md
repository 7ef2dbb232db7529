# Ctrl-C could go unnoticed until the job had ended

- **Found by:** the project's own soak (`cancel_stops`, seed 611130, [on a loaded machine](../soak-on-a-loaded-machine.md)).
- **How it showed:** A blocking call raised `KeyboardInterrupt` 13.6 s after Ctrl-C. The workers' records show that all 700 items ran meanwhile, so the faults at that time were not the cause. With the caller on one core and the signal aimed at the start of its wait, 3 of 60 were as late.
- **Cause:** The caller waited on a queue with no timeout. Python's C handler only sets a flag, so a signal that comes just before the thread sleeps, or that another thread receives, wakes nothing. Without progress, the next thing in that queue is the job's end. `Job.result` and the end of a `with` block waited likewise.
- **Fix:** In the main thread these waits wake every 0.1 s. None of 60 was late.
- **Cost:** Ten wake-ups a second. `concurrent.futures.wait` is Python's own, and can still sleep through a signal.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_ctrl_c_ends_a_wait_that_it_has_not_woken`
