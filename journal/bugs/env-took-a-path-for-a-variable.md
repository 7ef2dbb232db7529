# `env` took a path for a variable

Found by an independent model tester at 90993cce.

With a `=` in the path of the nodes' Python, no node started: `env: '-P': No such file or directory`.

**Cause.** `env` takes every word with a `=` for a variable.

**Fix.** `under_env` puts `nice -n0` before such a path.

**Cost.** None known.

**Test.** `test_a_pythons_path_may_have_an_equals_sign`.
