# A look that only decided whether to set a variable was refused

- **Found by:** an independent model tester.
- **How it showed:** `ImpureFunction` for `if name in os.environ: del ...`, for `if os.environ.get(name) != x: os.environ[name] = x`, and for two constants under one guard.
- **Cause:** Each look counted as a read, and only the tested name as guarded.
- **Fix:** Those two statements count as writes. Whatever a guard's block sets is guarded. A program that starts before the write, and a read by `op`, [stay refused](../open-bugs.md), with a message that is true of them.
- **Cost:** The statements are known by their bytecode, so other spellings are still refused.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_variable_that_every_item_sets_needs_no_option`
