# A checkpoint went by the nodes' copies of the working folder, and not by the caller's
- **Found by:** an independent model tester (`edit_beside_a_nodes_copy_resumes_stale`, `node_that_sits_out_stops_a_resume`).
- **How it showed:** 200 for 1200 after an edit that no node had. Conversely, nothing resumed beside a node that sat out for its old copy.
- **Cause:** Only the nodes were asked, and all had to agree.
- **Fix:** In the working folder the caller's file must be as it was, or have the saved digest. If it is, and the copies that were used are unchanged, other nodes do not count.
- **Cost:** The caller looks at each such file as a worker tells of it.
- **Test:** `tests/usercode/test_other_files.py::test_a_checkpoint_goes_by_the_callers_file_and_not_by_a_nodes_copy`, `tests/usercode/test_other_files.py::test_a_node_that_sits_out_stops_no_resume`
