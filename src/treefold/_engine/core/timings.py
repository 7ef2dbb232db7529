"""How long processes wait for each other, in seconds. `docs/failures.md` states those that users act on.

What only one process sees, such as how often it polls or what a step is taken to cost, stays beside its code.
"""

# Signs of life


def beat_s(nodes: int) -> float:
    """How often each node reports on a job that it has admitted."""
    return min(0.15 + nodes / 2000, SLOWEST_BEAT_S)


def status_s(nodes: int) -> float:
    """How often that report is a whole status, while a node has no news."""
    return min(nodes / 400, 3.0)


SLOWEST_BEAT_S = 0.5
WAITING_BEAT_S = 3.0
"""For a job that a node has not admitted. Every node hears of every job, so those must cost it little."""
PING_S = 1.0
"""How often a driver that has jobs tells the nodes so."""
IDLE_PING_S = 20.0
"""With no job, a ping only keeps firewalls from forgetting the connection."""
KEEPALIVE_S = 0.25
"""How often a sender that has nothing to send yet says so."""
ACKNOWLEDGE_S = 0.3
"""Orders may be acknowledged only with the next heartbeat."""
ANSWER_S = SLOWEST_BEAT_S
"""How long a driver waits for the nodes to say that they admit a job, or have ended it. A heartbeat says either."""
QUESTION_S = 2 * ANSWER_S
"""How long it waits for what they have to look up: their status, a file's stamp, or the caller's folder."""
CREW_PATIENCE_S = 0.1
"""A small call goes to all nodes if one of its few takes longer to answer, or to begin its items."""
CROWDED_S = 10.0
"""For so long, small calls avoid a node that had few cores to spare."""
START_PYTHON_S = 45.0
"""How long a node waits for a caller's Python to start, as from a cold shared disk."""

# Silence

DRIVER_PAUSE_S = 0.5
"""A longer gap between a driver's events means that it was paused itself."""
LAPSE_S = 1.0
"""A longer gap in a node's reports is noted."""
PATIENCE_S = 1.5
"""How long a node or a transfer may be silent. It doubles after a false alarm, for a node until its probation ends."""
UNATTENDED_S = 2.5 * PING_S
"""A node that runs out of a section's items goes on with far later ones, if its driver has been silent for so long."""
ABSENCE_S = 10.0
"""After so long a silence, verdicts no longer wait for a node, nor nodes for a driver."""
MOST_PATIENCE_S = 30.0
DRIVER_PATIENCE_S = MOST_PATIENCE_S / 4
"""For a transfer from the driver, which may be serving many nodes."""
LAG_TIMES = 50
"""An answer takes a loaded process many turns of its loop, and its worst delays are many times its usual ones."""
MUTE_LAG_TIMES = 10
"""The same for any sign of life, which a thread gives while the loop is held up. See journal/silence.md."""


def patience_under(lag_s: float) -> float:
    """How long a silence can be explained by event loops that run so late."""
    return min(LAG_TIMES * lag_s, MOST_PATIENCE_S)


# Verdicts on nodes

ECHO_S = 0.5
"""Between the large packets that test a node's link."""
FLAP_S = 10.0
"""A node flaps if two lapses in its reports are this close."""
PROBATION_S = 60.0
"""How long lapses and restarts are remembered, and a node that moved no data is first set aside."""
NO_DATA_S = 8.0
"""The least time for which a node's transfers have to fail before it is set aside."""
STILL_S = 10.0
"""How long a round may stand still beyond its flows' patience. Nodes that wait for each other keep flows alive."""
PROOF_OF_CUTS_S = 20.0
"""The patience with which many flows have to have failed before they are all passed through the driver."""
LAGGING_S = 1.0
"""A node with all the inputs is idle for so long before it gets items that are waiting for a stream elsewhere."""
YIELD_S = 5.0
"""A job that has had nothing to run on a node for so long gives its memory there to one that waits."""
BLOCKED_S = 60.0
"""A node that has been able to start nothing for so long is not waited for."""
RECALL_S = 10.0
"""Nodes that were set aside get work again once the others have been kept from working for so long."""
NO_NODES_S = 60.0
"""A job fails once every node has refused connections for so long."""
HEAD_RESTART_S = 120.0
"""A head that refuses connections counts as silent for so long, since its nodes need time to find it again."""
NO_PROGRESS_S = 120.0
"""A job fails once the transfers of its last nodes have failed for so long, or losses have outrun it."""
CRAWL_S = 2.0
"""A link is slow if it alone holds up a round for so long, twice in a row."""
SLOW_LINK_S = 600.0
"""A node that was set aside for its link is tried again after so long."""
NO_INPUTS_S = 120.0
"""A node that has items and lacks the inputs is waited for so long, once another has run out of work."""
LEAST_AT_RISK_S, MOST_AT_RISK_S = 4.0, 12.0
"""How often a job that is losing nodes makes its work safe, unless transfers are long. A loss may cost twice that."""

# Verdicts on tasks

RETRY_S = 1.0
"""Between tries on failing nodes, while a better one is awaited."""
OUTAGE_S = 60.0
"""Where `fn` has succeeded and then fails on every node, so long is it tried."""
SKIPPED_S, MOST_SKIPPED_S = 3.0, OUTAGE_S - 10
"""A repeat that skips its work shows no outage's end, so it counts only after this time for each item that failed."""
FIRST_TRIAL_S, STALL_TRIAL_S, MOST_TRIAL_S = 0.5, 5.0, 300.0
"""A failing node's pause before it tries one more item: at first, after a stall, and at most."""
LEAST_OVERDUE_S, BLIND_OVERDUE_S = 2.0, 10.0
"""Before others may take the work of a node that is held up: at least, and while no task has finished."""
STOP_S = 10.0
"""A worker or a launched node that has not ended so long after it was told to is given up for lost."""
IDLE_STALL_S = 30.0
"""The least allowance of a task that uses no processor time and does no I/O, once some item has finished."""
BUSY_STALL_S = 600.0
"""That of any other task."""
STALL_TIMES = 10
"""Either allowance is at least so many times the longest that has finished."""

# Connections

DIAL_S = 2 * PATIENCE_S
"""For a node's kernel to accept. A connection that has been silent for as long is replaced."""
DIRECT_S = 0.25
"""The same, before a caller tries the way through a head."""
HANDSHAKE_S = 10.0
REDIAL_S = 1.0
RECONNECT_S = 2.0
"""A driver's connection may have been closed by a fault in the network, and not by its death."""
MOST_ORPHANED_S = 5.0
"""After that, a node keeps persisted values that a repair can bring back for no longer, however long a job has run."""
SEEDS_REFUSE_S = 2.0
"""How long a new driver keeps dialling addresses that all fail, unless it was told to wait for nodes."""
SETTLE_S = 0.5
"""Once it has enough nodes, a new driver awaits the other listed ones until none has answered for this long."""
DRIVER_UNUSED_S = 10.0
"""How long an unused bulk connection is kept to a driver that may be idle."""
PEER_UNUSED_S = 120.0
"""The same between nodes, or for a running job."""

# Membership

LAUNCH_S = 60.0
"""A launcher goes on without a node that is silent for so long after the last one started."""
REGISTER_S = 2.0
EXPIRY_S = 30.0
"""A node that has not registered for so long is no longer listed."""
LEAVE_OUT_S = 120.0
"""A node that a driver cannot reach for so long is left out of new jobs, and no longer dialled unless it is listed."""
FORGET_S = 86400.0
"""A node keeps the jobs of a silent driver for so long."""

# Nodes on demand

IDLE_NODE_S = 30.0
"""A node is kept so long after it was last wanted. One that has lost its head stays so long after its last job."""
MOST_NOTICE_S = 300.0
"""A node is drained so long before its time limit, and its successor is asked for twice as long before."""
UNHEARD_S = 300.0
"""A batch job is cancelled once it has run for so long with no answer from its node."""
FIRST_RESUBMIT_S, MOST_RESUBMIT_S = 5.0, 300.0
"""The pause after a batch job has failed. It doubles until a node joins."""

# Submitted runs

TAKEOVER_S = 6.0
"""A run's driver is replaced once the nodes have had no news of it for so long."""
STAGGER_S = 1.5
"""Nodes wait so much longer for each doubling of their rank, so that few try at once."""
MOST_TAKEOVER_S = 60.0
"""Between a node's tries, if another should drive."""
CLERK_S = 120.0
"""For a program that reads a run's store."""

# Leaving

LAST_RESULTS_S = 2.0
"""A leaving node's partials wait so long for its running items, since each gap makes more pieces to hand over."""
LAST_ITEMS_S = 10.0
"""After SIGTERM, running items get so long to finish. SIGKILL commonly follows after 30 s."""
HEIRS_PATIENCE_S = MOST_PATIENCE_S / 6
"""For a transfer from a leaving node. There has to be time for another heir, and then for a way through the driver."""
UNAIDED_S = 3 * PING_S
"""Once their driver has been silent for so long, nodes hand over to each other without it."""
CLOSING_S = MOST_PATIENCE_S
"""A worker gets so long to close the files that a job has left open, and the call waits for that."""
LINGER_S = NO_NODES_S
"""A leaving node waits so long for a silent driver, and after SIGTERM for another node to take its pieces."""

# One late or lost sign of life raises no alarm.
assert 2 * SLOWEST_BEAT_S <= LAPSE_S < PATIENCE_S and ACKNOWLEDGE_S < LAPSE_S
assert 4 * KEEPALIVE_S < PATIENCE_S and 3 * max(WAITING_BEAT_S, PING_S) < ABSENCE_S
assert 4 * REGISTER_S < EXPIRY_S < LEAVE_OUT_S and HANDSHAKE_S < LAUNCH_S
# A job goes ahead without a node's answer before that node is suspected.
assert ACKNOWLEDGE_S < ANSWER_S < QUESTION_S < PATIENCE_S
# A node gives up on a caller's Python before the caller gives up on the node.
assert START_PYTHON_S < NO_NODES_S
# A driver notices its own pause before it could blame a node for it.
assert DRIVER_PAUSE_S < LAPSE_S
# A broken connection is mended before anybody gives up on the other end.
assert REDIAL_S < RECONNECT_S and DIAL_S + REDIAL_S < ABSENCE_S < NO_NODES_S and DIAL_S < HANDSHAKE_S
# A cheaper remedy comes before a dearer one, and every remedy before the job's failure.
assert ECHO_S + PATIENCE_S < NO_DATA_S <= STILL_S and 2 * (STILL_S + MOST_PATIENCE_S) < NO_PROGRESS_S
assert PATIENCE_S < CRAWL_S < LEAST_AT_RISK_S
assert PATIENCE_S < PROOF_OF_CUTS_S <= MOST_PATIENCE_S and 2 * PATIENCE_S < FLAP_S < PROBATION_S
assert PATIENCE_S < LEAST_OVERDUE_S < BLIND_OVERDUE_S < IDLE_STALL_S
assert LAST_RESULTS_S < LAST_ITEMS_S < MOST_PATIENCE_S < LINGER_S
assert 4 * PING_S < TAKEOVER_S < MOST_TAKEOVER_S and START_PYTHON_S + 2 * TAKEOVER_S < CLERK_S
assert STOP_S < IDLE_STALL_S < BUSY_STALL_S and RECALL_S < BLOCKED_S < BUSY_STALL_S
