# An item that started programs was charged twice for its memory
- **Found by:** an independent model tester. It came with [the counting of forks](forks-and-background-programs-went-uncounted.md).
- **How it showed:** An item of 500 MB that ran `true` 50 times ended the job on a 1 GB node: "item 0 needs 1.03 GB".
- **Cause:** Between `vfork` and `exec` a child has its parent's address space, whose private pages were counted again as the child's.
- **Fix:** A child that has exactly its parent's resident file pages is not walked, since a true fork begins with none. A walk during which one has ended is thrown away.
- **Attempts:** Walking forks only from the second look was too late on a busy machine: 1,270 MB on a 1 GB node.
- **Cost:** Two more reads of `/proc` for each fork.
- **Test:** `tests/memory/test_descendants.py::test_a_program_that_is_starting_is_not_charged_for_the_workers_pages`
