# A subclass of `set` could not be repaired

**Found by** an independent model tester, at 52070e0b.

**How it showed.** After one kill, persisted values of such a class raised `InputChanged`.

**Cause.** The digest sorted only exact sets, so it had the order of the members' addresses.

**Fix.** A subclass counts by its class, sorted members and state. One that has its own way of pickling gets a second copy.

**Cost.** That copy.

**Test.** `tests/values/test_value_digests.py`.
