"""Makes hours on a thousand nodes affordable, by leaving out the events that only say that a process is alive.

Heartbeats go straight to the coordinator, and a node decides only at news. The driver decides less often than a real
one, which can only cost time. Nothing notices a pause or a cut, so the only faults may be losses of nodes.
"""

from treefold._engine.core.messages import Beat

from . import node as node_module
from .driver import Driver
from .node import Node
from .run import Run

NODE_TICK_S, DRIVER_TICK_S = 30.0, 0.45


def silence() -> None:
    """For every world that this process makes from now on."""
    decide_on_a_node, decide_in_the_driver, decide_in = Node._decide, Run._decide, Run._decide_in

    def on_a_node(node: Node) -> None:
        for job in node.scheduler.jobs.values():
            node.scheduler.driver_connected(job.driver, node.clock.now)
            if job.orders and job.orders.serial != job.last_status[0]:
                job.reported = None  # no heartbeat will acknowledge them
        decide_on_a_node(node)

    def in_the_driver(run: Run, due: float) -> None:
        beat = Beat(run.id, now := run._clock.now)
        for node, link in run._driver.links.items():
            if link.node.alive and node in run.coordinator.members:
                run.coordinator.heard_beat(node, beat, now)
        decide_in_the_driver(run, due)

    node_module.BUSY_TICK_S = NODE_TICK_S
    Node._decide, Run._decide, Driver._ping = on_a_node, in_the_driver, lambda _: None
    Run._decide_in = lambda run, _: decide_in(run, DRIVER_TICK_S)
