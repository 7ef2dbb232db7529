# A caller kept to a way that no longer worked

Found by an independent model tester at 90993cce.

A firewall began to refuse the nodes' ports, and a job hung while a new process beside it went through the head. Another ended with `NoNodesLeft` when one of two heads was lost, although its tunnel to the other worked.

**Cause.** A refusal was believed if the last way had been direct. And a head that had once been reached by its own address, through the other head, never took its tunnel's name again.

**Fix.** After any failure of the direct way the head is asked, by the name that it knows. A link takes another name once its own has failed. A failed dial for data starts that search too, since a firewall may spare the open connection.

**Cost.** With a head, a killed node is known to have gone one handshake later. If that head has just frozen, the node is taken for silent until the handshake times out.

**Test.** `test_a_job_goes_on_through_the_head_once_a_firewall_refuses_the_direct_way` and `test_a_head_that_was_last_reached_through_another_is_reached_by_its_tunnel_again`.
