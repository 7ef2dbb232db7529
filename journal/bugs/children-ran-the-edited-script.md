# Children and compilers got the edited script

Found by an independent model tester, at 9f12bb3f. Two submissions of one file shared a numba kernel, and gave 12 and 12 for 12 and 300.

- **Cause.** The submitted text ran under a path that held another.
- **Fix.** Once the file differs, the tracer sends each read and `stat` of it to a private copy, whose time is the submission's.
- **Cost.** None while the file is unchanged.
- **Test.** `test_children_get_the_text_that_was_submitted`.
