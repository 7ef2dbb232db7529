# The checkpoint's own note refused the second restart

Found by an independent model tester at 90993cce. Each round had its own log. The first restart logged "resuming with ..." there, and the second raised `InputChanged`, since that log had grown.

- **Cause.** Only the file of stderr was excused.
- **Fix.** Lines that hold treefold's own notes, as of a resume or a lost node, are no growth.
- **What failed.** A power cut just after a resume left the note as zeros, and 9 of 12 seeded inversions were refused. Zeros at the end of the caller's log now pass too.
- **Not chosen.** Saving the new size after each resume, or keeping notes from such handlers. Both miss the note of an earlier call, which comes before the log's own call is read.
- **Limit.** A formatter that spreads a record over several lines is still refused.
- **Test.** `test_the_notes_of_restarts_are_no_growth_of_a_log`.
