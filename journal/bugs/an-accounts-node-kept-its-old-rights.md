# An account's node kept its old rights
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Jobs read a group's files after the account had left that group, or had been removed. A new group was missing. An expired account, or one with `nologin`, was served.
- **Cause:** Ids were set once, and the node was found again by name.
- **Fix:** The root node looks the account up at each connection and every two seconds. It stops a node whose rights differ, and refuses an account that may not log in.
- **Not done:** A drain would wait for ever, since all the account's nodes leave at once and their successors have the same addresses. The first test of a failed look-up asked for `root`, which systemd's module always has. A directory's outage still looks like a removal if a later source in `nsswitch.conf` answers "not found".
- **Cost:** Any change restarts all of that account's nodes, so its running jobs lose what they had not delivered.
- **Test:** `tests/sharing/test_accounts_rights.py`
