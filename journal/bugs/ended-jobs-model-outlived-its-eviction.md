# An ended job's model stayed in memory beside the next one
- **Found by:** an independent model tester, under a load with cut links.
- **How it showed:** Two 1 GB nodes could not reach each other. One job with a 600 MB model followed another, and a node reached 1,270 MB.
- **Cause:** Closing a job interrupted its connections, but not its dials, nor its waits for a turn or for the caller to dial. For up to 7.5 s such a thread kept the job's blocks, whose room the ledger had given away.
- **Fix:** A dial runs on a thread that holds nothing of the job's, and `Pool._take` ends with its scope. That also covers the partials and pages of other transfers. Emptying evicted blocks instead was rejected: a late lane could then fail halfway through a frame that another job shares.
- **Cost:** One more thread during each dial. If the system refuses it, the transfer dials by itself, as before.
- **Test:** `tests/wire/test_pool.py`: `test_a_cancelled_transfer_waits_for_no_dial_and_no_turn`.
