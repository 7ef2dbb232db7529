# An upgraded `up --adapt` cancelled the earlier release's busy nodes

Found by an independent model tester at d15d7a2e. After five minutes the running job ended with `NoNodesLeft`, and until then new callers got no node.

- **Cause.** The new head found the old Slurm jobs by their name. Their nodes speak another protocol, so they passed for ones that were yet to join.
- **Fix.** The jobs' name has the protocol's version.
- **Cost.** Until they are idle, the old nodes run beside MAX new ones, and Ctrl-C does not cancel them.
- **Test.** `test_a_head_of_another_protocol_leaves_the_earlier_nodes_to_finish_their_jobs`.
