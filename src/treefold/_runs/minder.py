"""The program that a node starts when it has no news of a run. It drives the run, if the run needs that."""

import logging
import os
import sys
import time

import msgspec

from treefold._driver.cluster import Cluster
from treefold._engine.core.timings import HANDSHAKE_S, TAKEOVER_S
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.run_messages import Errand
from treefold._errors import JobError
from treefold._runs.driving import Driving, own_processor
from treefold._runs.herald import Herald
from treefold._runs.record import Record, Started
from treefold._stores.places.attempts import Attempt

MOST_SEEDS = 8


def mind(errand: Errand) -> None:
    ticket = errand.ticket
    record = Record(os.fsdecode(ticket.store), ticket.run, ticket.digest)
    step = record.step((latest := record.latest()).number)
    beat, looked_at = record.last_beat(latest.number), time.monotonic()
    if isinstance(step, Started) and step.processor != own_processor():
        return
    with Cluster(errand.address, key=errand.key, connect_timeout=HANDSHAKE_S) as cluster:
        herald = Herald(cluster, ticket)
        if isinstance(step, Started):
            nodes = herald.overview()
            rows = [row for node in nodes for row in node.get("runs", ()) if row["id"] == ticket.run]
            if any(row["attempt"] >= latest.number and not row["silent"] for row in rows):
                return
            # Otherwise it may be this machine that is cut off.
            is_the_most = errand.heard_attempt == latest.number and 0 < errand.heard_nodes < 2 * len(nodes)
            if not (is_the_most or _stands_still(record, latest, beat, looked_at)):
                return
        seeds = dict.fromkeys([errand.address, *(link.dialled for link in herald.nodes()[:MOST_SEEDS])])
        Driving(record, herald, {"TREEFOLD_CLUSTER": ",".join(seeds), "TREEFOLD_KEY": errand.key}).go_on_from(latest)


def _stands_still(record: Record, attempt: Attempt, beat: bytes, since: float) -> bool:
    time.sleep(max(since + TAKEOVER_S - time.monotonic(), 0))
    return record.last_beat(attempt.number) == beat


def _end_with(node: int) -> None:
    """The script's keeper then ends all that the script has started."""
    os.read(node, 1)
    os._exit(1)


def main() -> None:
    errand = msgspec.json.decode(sys.stdin.buffer.readline(), type=Errand)
    in_background(_end_with, os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    logging.disable()  # The script's own connection tells of the nodes.
    try:
        mind(errand)
    except (JobError, OSError, ValueError) as error:
        sys.exit(" ".join(str(error).split()))  # The node shows its last line.


if __name__ == "__main__":
    main()
