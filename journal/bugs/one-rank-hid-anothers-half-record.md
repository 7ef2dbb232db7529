# One rank's error hid another's half record
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** The call returned, and an appended file had 13 half records for 12.
- **Cause:** Only the rank that raised looked at its files. The leader killed the others, and had the item retried.
- **Fix:** Before bytes go out, a rank notes the file in memory that it shares with the leader. Once that has killed the ranks for an error or a death, it turns the retry into `JobError`.
- **Cost:** A rank that holds a written binary file open stops the retry, as it does for its own error. A group that its node kills is not covered.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `test_one_ranks_failure_does_not_hide_anothers_half_record`
