# A killed script's program ran beside the restart

Found by an independent model tester, at 9f12bb3f. A solver of iteration 2 wrote into the restart's file: 90 for 30. A cancel left such programs running.

- **Cause.** The keeper returned as its command ended.
- **Fix.** It first ends the whole tree, unless the script has exited with 0 and no signal has come.
- **Cost.** A failed run's background programs end with it.
- **Test.** `test_an_attempts_programs_have_ended_before_the_next_begins`.
