# A variable that only a template named was left out of a checkpoint's identity
- **Found by:** an independent model tester (`variable_in_a_format_string_resumes_stale`).
- **How it showed:** `"line{LINE}.txt".format(**os.environ)` resumed line 1's work for line 2: 8 for 16.
- **Cause:** Python copies the environment for `**`, so no read by name is seen, and only whole strings counted as names.
- **Fix:** In a function that names `environ`, the fields of its strings count too, and travel. Counting every copied variable was rejected: a batch job that passes its environment to a program would never resume.
- **Cost:** A computed name in a copy is still not seen, which the manual says.
- **Test:** `tests/checkpoints/test_changes.py::test_a_variable_that_only_a_template_names`
