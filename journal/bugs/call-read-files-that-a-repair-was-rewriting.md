# A call read files that a needless repair was rewriting
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 69 for 160, after a pause of three seconds.
- **Cause:** A holder that was back gave out its values, and read its own without asking, while the repair had emptied their files.
- **Fix:** While a repair maps items that wrote, nobody is told where those values or their children's are, later calls wait, and running ones do not return. A node that is silent meanwhile drops all its work for those running calls. (At first it sat them out for good, and a tester then failed a job by killing the other node.) The repair is called off once the holder is back. The first try only withheld the places, and still gave 97: a node asks only for what it lacks.
- **Cost:** That node's finished work is done again. If it is the only node, its work stands.
- **Test:** `tests/faults/test_rewritten_files.py::test_no_call_reads_a_file_that_a_needless_repair_is_writing`
