# A node that joined a job got a later text of a module

- **Found by:** an independent model tester, at b040fc4 (`replacement_node_runs_an_edited_module`).
- **How it showed:** Two versions of a module that only workers import mixed in one sum.
- **Cause:** The caller read the file again for each node that asked.
- **Fix:** A call keeps the first text of each module that it sends.
- **Cost:** None known.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_every_node_gets_one_text_of_a_module_that_is_edited`
