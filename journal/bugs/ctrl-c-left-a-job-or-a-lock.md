# Ctrl-C could leave its job on the nodes, or freeze the cluster

- **Found by:** an independent model tester, at b040fc4 (`ctrl_c_leaves_job_behind`, `ctrl_c_freezes_cluster`).
- **How it showed:** A few interrupts in a hundred left a job, and after 16 every call hung. One in a thousand hung the cluster at once.
- **Cause:** The clean-up was registered after the start. And `threading.Condition`, which guards a future, is written in Python, so an interrupt could leave it locked against the loop.
- **Fix:** The clean-up comes first, and is repeated if it is interrupted. The driver's futures are read and awaited with no lock, and written under one that is taken in C.
- **Cost:** None known.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_an_interrupt_at_any_instruction_leaves_nothing_behind`
