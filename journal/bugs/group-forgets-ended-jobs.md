# A group's cluster forgets ended jobs
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 315 s after an account's last call, neither it nor the operator saw its jobs. The manual promises a day.
- **Cause:** The record is in the account's node, which ends when it is idle.
- **Fix:** none yet.
- **Test:** none, since it would take 330 s.
