# Ctrl-C could leave the cycle collector off
- **Found by:** an independent model tester.
- **How it showed:** About one interrupt in 1,000 left `gc` disabled for the rest of the program.
- **Cause:** Pickling holds the collector off in a context manager, and an interrupt can come before that has been entered, or as it is left.
- **Fix:** A call that ends with an exception turns the collector on, if it was on when the call began.
- **Cost:** None.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_ctrl_c_leaves_the_collector_on`
