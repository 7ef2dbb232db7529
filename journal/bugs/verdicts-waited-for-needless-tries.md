# Verdicts waited for tries that no item was owed

Found by an independent model tester, at 90993cce. While spot machines kept losing power beside two lasting nodes, a bad item's error did not come in 150 s. And under `on_error`, a job of one second timed out while a third node ran another job's long item.

A verdict waited for each node that had just gone silent, with no bound in all. A second witness was awaited however busy it was.

Once two nodes with a clean record agree, only silences that began by the time of the item's due tries are waited for. A further witness that is too busy is done without, if a node that failed [proves itself](sick-nodes-word-replaced-sound-items.md).

**Cost.** Each such case still waits 10 s for the busy node.

Tests: `test_an_error_comes_while_nodes_keep_going_silent` and `test_a_third_opinion_does_not_wait_for_a_busy_node`.
