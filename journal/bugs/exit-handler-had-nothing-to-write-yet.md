# An exit handler had nothing to write yet when it was tried
- **Found by:** reading, and then confirmed by its test.
- **How it showed:** `fn` left a handler that saves a list of failures, if there are any. The only one came in a worker's fourth task. The call returned, and no report was written.
- **Cause:** A handler was tried only after a worker's 1st, 8th and 64th task, and so on.
- **Fix:** It is tried again as the job ends, and the call waits for that.
- **What failed:** To try it after every task. With a handler that only removes a folder, 20,000 tiny items took 5.1 and 6.9 s for 0.5 and 0.6, and 300 of 10 ms took 12 s for 3.6.
- **Cost:** One more trial in each worker that has a handler: those calls now take 0.6 to 0.7 s, and 3.7 s.
- **Open:** A worker that is killed between two trials, and a library's handler that sends to a server, which looks like one that says goodbye.
- **Test:** `tests/usercode/test_output_at_the_end.py::test_and_one_that_has_nothing_to_write_until_the_last_item`
