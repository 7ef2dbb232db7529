# Resolving type hints sent every global

A lead of an independent model tester at 90993cce.

`typing.get_type_hints` in `fn` brought the script's password to the node. So did `inspect.get_annotations`, `msgspec.convert`, and any pydantic or attrs class that `fn` made.

**Cause.** They take the module's `__dict__`, which fetched all of it.

**Fix.** For them a worker fetches only the names in the job's hints and strings, and what those lead to (`_pack/hinted_names`). Other libraries that take `__dict__` still get all, as the manual says.

**Rejected.** A dict that fetches on a miss: these libraries copy it first.

**Cost.** One question for each such name. A hint whose text `fn` computes from data no longer finds a global that nothing names, and raises `NameError`.

**Test.** `test_a_secret_that_the_job_does_not_use_reaches_no_worker`.

The same tester saw a variable's value in a node's memory after its job. It showed in 3 of 6 jobs, and each time no live object of the node held it. Python does not wipe what it frees, and only the node's account and root can read that. The manual now says so.
