# A warning during the start was dropped

Found by a model tester of the operator's tools.

SIGUSR1 came while `treefold run` started its nodes. The script ran on unwarned, and its batch job was not requeued.

**Cause.** `run` ignores the warnings until the script has begun, so that ssh does too.

**Fix.** It also blocks them. Linux keeps a blocked signal even if it is ignored, and `run` passes it on once the script has begun.

**Cost.** None known.

**Test.** `test_a_warning_that_comes_while_nodes_start_reaches_the_script`.
