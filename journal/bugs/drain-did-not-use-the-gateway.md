# `drain` did not use the gateway

Found by a model tester of the operator's tools.

On a laptop that reached only the head, `treefold drain` failed with "Network is unreachable".

**Cause.** It dialled only the nodes that it was given.

**Fix.** If none answers, it looks for them through `$TREEFOLD_CLUSTER`.

**Cost.** None known.

**Test.** `test_a_node_is_drained_through_the_head`.
