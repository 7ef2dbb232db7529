# Editable installs of two releases mixed

Found by an independent model tester, at 9a075dc2.

A node of 90993cce failed a newer caller's job with a `KeyError`, where it should have sat out.

**Cause.** An editable install has no digest of its build, and the wire protocol's version had not been raised since the release.

**Fix.** The version is 9. **Cost.** Old and new nodes form two clusters during an upgrade, as the changelog says.

**Test.** `test_a_node_with_the_last_releases_protocol_is_not_used`.
