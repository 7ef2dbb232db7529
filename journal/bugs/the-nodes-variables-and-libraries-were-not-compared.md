# A changed variable, or a library that only the nodes have, did not stop a resume
- **Found by:** an independent model tester, at b040fc4 (`changed_variable_resumes`, `upgraded_library_on_nodes_resumes`).
- **How it showed:** 48,016 for 64,000.
- **Cause:** The facts had only the variables that were literals, and only the caller's versions.
- **Fix:** A variable that Python code reads by name is a fact if it comes from the caller, and is otherwise compared with the nodes'. So is a library that the caller lacks.
- **Cost:** A variable that only compiled code reads is still unseen.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_variable_that_the_nodes_inherit`, `tests/checkpoints/test_evidence.py::test_a_library_that_only_the_nodes_have`
