"""`treefold up --adapt`: a caller that watches the cluster, and carries out what `_engine/core/adapting` decides."""

import argparse
import contextlib
import signal
import sys
import time
from collections import Counter
from collections.abc import Container
from typing import Any, NoReturn

from treefold._driver.cluster import Cluster
from treefold._engine.core.adapting import Adapting, BatchId, BatchJob, Changes, NodeUse, has_work
from treefold._engine.core.demand import Need, could_begin
from treefold._engine.core.timings import IDLE_NODE_S
from treefold._engine.wire.addresses import join_address, split_address
from treefold._engine.wire.protocol import VERSION, Drain
from treefold._errors import ClusterUnreachable
from treefold._launch.commands import say, say_how_to_connect
from treefold._launch.group import NodeGroup
from treefold._launch.head import batch_node_command, head_launch
from treefold._launch.key import find_or_create_key
from treefold._launch.slurm_queue import SlurmQueue
from treefold._launch.supervised import LOOPBACK, NodeOptions, without_key
from treefold._report.words import count, first_few

LOOK_S = 1.0
SQUEUE_S = 10.0  # or when a node comes or goes. Slurm's manual asks programs to call it sparingly.
SILENT_S = 900.0  # for which a caller's persisted values keep nodes. It may be busy, or dead.
_Row = dict[str, Any]


def up_adapting(args: argparse.Namespace) -> int:
    """After Ctrl-C no Slurm job stays. After any other end, nodes that run go on until they are idle."""
    if args.nodes or args.hosts or args.ssh or args.launcher:
        raise ValueError("--adapt gets its nodes from Slurm, so it takes no --nodes, --hosts, --ssh or --launcher")
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    (least, most), key = args.adapt, find_or_create_key()
    node = NodeOptions(args.python or sys.executable, args.workers, args.memory, args.ports)
    with contextlib.closing(NodeGroup([head_launch(args.ports, most)], key, on_exit=say)) as head:
        if head.failures:
            raise ClusterUnreachable(head.failures[0])
        command = batch_node_command(node, head.address, IDLE_NODE_S)
        # Nodes of another protocol cannot answer, and would pass for hung ones. They end by themselves once idle.
        queue = SlurmQueue(f"treefold{VERSION}-{head.address}", args.sbatch or [], command)
        try:
            with Cluster(join_address(LOOPBACK, split_address(head.address)[1]), key=key) as cluster:
                say_how_to_connect(head.address)
                Adapter(cluster, queue, Adapting(least, most, IDLE_NODE_S, args.workers), key).run()
        except KeyboardInterrupt:
            queue.cancel(only_pending=False)
            return 0
        except BaseException:
            queue.cancel(only_pending=True)
            raise


class Adapter:
    def __init__(self, cluster: Cluster, queue: SlurmQueue, adapting: Adapting, key: str) -> None:
        self._cluster, self._queue, self._adapting, self._key = cluster, queue, adapting, key
        self._batch: dict[BatchId, BatchJob] = {}
        self._listed_at = 0.0
        self._listed_with: set[BatchId] | None = None
        """The nodes that answered then. None if the list may be wrong."""
        self._told: set[BatchId] = set()
        """To drain. Their logs are dropped when they have gone."""

    def run(self) -> NoReturn:
        last_error = ""
        while True:
            try:
                self._look()
            except OSError as error:  # Slurm may be restarting, or the user be at a limit.
                self._listed_with = None
                if last_error != (last_error := str(error)):
                    say(f"{error}\n  It is tried again.")
            time.sleep(LOOK_S)

    def _look(self) -> None:
        rows, now, queue = self._cluster.status(), time.monotonic(), self._queue
        own = {row["batch_job"]: row for row in rows if "batch_job" in row}
        if own.keys() != self._listed_with or (self._batch and now >= self._listed_at + SQUEUE_S):
            self._batch, self._listed_at, self._listed_with = queue.jobs(now), now, {*own}
        ahead = {call["id"] for call in _calls(rows) if call["waits_for_its_loop"]}
        uses = {job: _use(row, ahead) for job, row in own.items()}
        changes = self._adapting.decide(self._batch, uses, _unbegun(rows), now)
        if changes.failed:
            lines = [f"Slurm job {first_few(changes.failed)} ended before its node joined"]
            say(without_key("\n  ".join(lines + queue.last_words(changes.failed[0])), self._key))
        if changes.unheard:
            say(f"cancelling Slurm job {first_few(changes.unheard)}, whose node does not answer")
        try:
            for jobs in filter(None, (changes.withdraw, changes.unheard)):
                self._listed_with = None
                queue.cancel(*jobs, only_pending=jobs is changes.withdraw)
        finally:  # only now, or queued jobs would start on their machines
            self._drain(changes, own)
        if changes.submit:
            self._submit(changes.submit, now)

    def _drain(self, changes: Changes, own: dict[BatchId, _Row]) -> None:
        if new := [own[job]["address"] for job in changes.drain if job not in self._told]:
            say(f"draining {first_few(new)}")
        for job in self._told - self._batch.keys():
            self._queue.drop_log(job)
        staying = {job for job, row in own.items() if not row["leaving"]}
        self._told = ((self._told & self._batch.keys()) - staying) | {*changes.drain}
        # One that has just got work could wait for an heir that is queued behind it.
        unused = {job for job in changes.idle if not any(map(has_work, own[job]["jobs"]))}
        orders = {own[job]["address"]: Drain(only_if_idle=job in unused) for job in changes.drain}
        for link in [*self._cluster._session.links.by_node.values()]:
            if link.facts.address in orders:
                self._cluster._loop.post(link.send, orders[link.facts.address])

    def _submit(self, number: int, now: float) -> None:
        jobs = []
        try:
            for _ in range(number):
                jobs.append(self._queue.submit())
        except OSError:
            self._adapting.could_not_start(now)
            raise
        finally:
            self._batch |= dict.fromkeys(jobs, BatchJob())
            if jobs:
                say(f"asked Slurm for {count(len(jobs), 'node')}: job {first_few(jobs)}")


def _use(row: _Row, ahead: Container[str] = ()) -> NodeUse:
    """Persisted values keep a node. So do a job's results, unless it is `ahead` of its loop."""
    is_in_use = any(has_work(job) and (job["running"] or job["id"] not in ahead) for job in row["jobs"])
    is_in_use |= any(not held["caller_silent"] or row["idle_s"] < SILENT_S for held in row.get("persisted", ()))
    return NodeUse(row["workers"], row["gpus"], is_in_use, row["idle_s"], row["leaving"], row["address"])


def _unbegun(rows: list[_Row]) -> list[Need]:
    running = Counter[str]()
    for job in (job for row in rows for job in row.get("jobs", ())):
        running[job["id"]] += job["running"]
    needs = (
        Need(
            call["items"] - call["items_done"] - running[call["id"]],
            *(call[name] for name in ("threads", "gpus", "unfit", "waits_for_its_loop")),
        )
        for call in _calls(rows)
    )
    return could_begin(needs, [row["address"] for row in rows if row.get("workers")])


def _calls(rows: list[_Row]) -> list[_Row]:
    return [call for row in rows for call in row.get("calls", ()) if not call["caller_silent"]]
