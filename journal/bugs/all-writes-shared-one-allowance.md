# All of a target's writes shared one allowance of retries

Found by the model that checked replaced tests. 90993cce did not have it. Six passing faults in a map or a dataset failed the call.

**Cause.** Since a cache may drop an earlier box, each retry began again at the first.

**Fix.** Each box has its own retries. After a fault all boxes are read back, and those that differ are written again, until a pass has no fault. After a map's failed sync all is written again, since its pages read as if they were stored.
To renew the allowance whenever a try gets further would not do: with every fourth write failing, none ever does.

**Test.** `test_each_write_has_its_own_retries`, in `tests/storage/test_lasting_results.py`. `test_a_passing_fault_of_the_store_is_retried_and_a_lasting_one_is_told` has the counts of 90993cce again.

**Cost.** A fault costs a reading of the target. Faults in 16 passes running fail the call.
