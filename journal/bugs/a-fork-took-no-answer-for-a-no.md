# A fork took no answer for a no

Found by an independent model tester, at 9a075dc2.

In a pool that `fn` forked, a colleague's module lost the files beside it, and a package of `pip install --target` was missing. Both gave 28 for 56, on one machine.

**Cause.** A fork cannot ask the caller. It took that to mean "a stranger", and "the caller lacks it".

**Fix.** Before a fork, the worker asks what the caller could import from its folders, and who owns that. A module of the user's that has not travelled now raises `NotSerializable` there, which no `except ImportError` hides.

**Cost.** One more question in a job that forks, for which the caller lists the folders of its search path. Not measured.

**Test.** `test_a_fork_takes_no_module_for_missing_or_a_strangers_because_it_cannot_ask`.
