# `treefold drain ""` succeeded

Found by an independent model tester at d15d7a2e. With an unset variable for the address, a script would go on to switch off a node that still had work.

- **Cause.** The command connected through `$TREEFOLD_CLUSTER`, and drained an empty list.
- **Fix.** It refuses an empty list, at no cost.
- **Test.** `test_drain_does_not_succeed_if_it_names_no_node`.
