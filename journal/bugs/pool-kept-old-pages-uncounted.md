# Pages that only a pool's processes still shared counted for nobody
- **Found by:** an independent model tester.
- **How it showed:** `fn` updated 350 MB in place while a forked `Pool(2)` was open. A 1 GB node reached 1,495 MB, and reported 744.
- **Cause:** A fork counted its private pages. The parent's old pages were shared by both forks, and so private to neither.
- **Fix:** The parent is walked with its forks. What a fork shares beyond all that the parent shares counts once.
- **Cost:** One more process is walked.
- **Test:** `tests/memory/test_descendants.py::test_the_node_counts_it[left_to_two_forks]`
