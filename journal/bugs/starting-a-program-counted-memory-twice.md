# An item that started programs was charged twice for its memory
- **Found by:** an independent model tester. It came with [the counting of forks](forks-and-background-programs-went-uncounted.md).
- **How it showed:** An item of 500 MB that ran `true` 50 times ended the job on a 1 GB node: "item 0 needs 1.03 GB".
- **Cause:** Between `vfork` and `exec` a child has its parent's address space, whose private pages were counted again as the child's.
- **Fix:** Forks are walked only from the second look at them, and not while the parent is suspended. A walk during which one has ended is thrown away.
- **Cost:** A fork's copied pages count one look later.
- **Test:** `tests/memory/test_descendants.py::test_a_program_that_is_starting_is_not_charged_for_the_workers_pages`
