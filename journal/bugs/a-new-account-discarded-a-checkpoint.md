# A new account discarded a checkpoint

Found by an independent model tester, at 9a075dc2.

A restart began afresh because `/var/lib/extrausers/passwd`, or sssd's cache, had changed.

**Cause.** The traced worker looks up names, for the test of owners and for its own login. The name service's files became inputs of the job.

**Fix.** Both go through `NameService`, and the recorder ignores that thread meanwhile. A look-up by `fn` is still watched.

**Cost.** Two system calls for each account and worker.

**Test.** `test_the_sites_list_of_accounts_is_no_input_of_a_checkpoint`.
