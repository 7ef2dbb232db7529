# A damaged package failed calls that did not use it

**Found by** an earlier round's model testers.

**How it showed.** A `RECORD` in Latin-1, or a `direct_url.json` of zeros, gave a bare `UnicodeDecodeError` or `JSONDecodeError`.

**Cause.** The search for a module's distribution reads those files of every package.

**Fix.** A record is decoded as file names are. A package whose origin cannot be read counts as installed, so nodes must have its build.

**Cost.** None.

**Test.** `tests/usercode/test_damaged_packages.py`.
