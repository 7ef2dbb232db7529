# The user's modules reached a node several times
- **Found by:** an independent model tester (`own_modules_sent_twice`).
- **How it showed:** a module with a 30 MB table reached each node twice, and left the caller once more for each node.
- **Cause:** the answer for early imports, each later part, and the answer for each late import all had every module that they needed.
- **Fix:** early imports get only the names. If a library imports one of those, that worker is given up and a new one loads the job. Other files travel once, in numbered bundles (`_call/late_files`).
- **Cost:** one more question for each late bundle. The test of an edited module now follows the numbers.
- **Test:** `tests/nodes/test_early_imports.py::test_no_answer_repeats_a_module`
