# All accounts shared the root node's keyring
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** One account's job read a key of root's, and one that another's job had stored.
- **Cause:** A session keyring outlasts `setuid`, and whoever has it may read its keys.
- **Fix:** `becoming.py` joins a new one. It also clears the inheritable capabilities, securebits, the umask, real-time scheduling, and a negative nice value or OOM score.
- **Not done:** Resource limits, the cgroup and the I/O priority stay, since they are how an operator sizes the service.
- **Cost:** An account whose quota of keys is full gets no node.
- **Test:** `tests/sharing/test_accounts_rights.py::test_no_keyring_capability_or_umask_outlasts_the_change_of_user`
