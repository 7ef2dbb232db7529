# A restart skipped the trial of `op`

Found by an independent model tester at 90993cce. A killed job whose `op` is not associative resumed and gave 25827090.0, where a loop gives 204.0 and an uninterrupted run raises `NotAssociative`.

- **Cause.** The values of the first items wait in the caller's memory until eight have met. Their sums were saved, and they were not.
- **Fix.** They are saved too, as the index's `untried`, and a part is resumed only with them.
- **Rejected.** To map them again: a job with room for fewer than eight items in its time limit would never end.
- **Cost.** Up to seven more values on disk for each trial that is under way. Earlier releases ignore the field.
- **Test.** `test_a_restart_tries_op_on_the_saved_items_too`.
