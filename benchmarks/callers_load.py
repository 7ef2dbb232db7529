"""What the main job costs a real caller, with real connections to nodes that only keep time.

The nodes are those of `light_nodes`, and obey orders as those of `fake_nodes` do. So no input moves and no answer is
computed: a call is cancelled once its round has begun. The caller has the first core to itself.
"""

import argparse
import asyncio
import heapq
import itertools
import os
import secrets
import sys
import time
from collections import Counter

import msgspec
import numpy as np

import treefold
from benchmarks.fake_nodes import nodes as fakes
from benchmarks.figures import positive
from benchmarks.light_nodes import SIZE, LightNode, these_facts
from benchmarks.loopback import Loopback
from benchmarks.scale_driver import sleep_of
from treefold._engine.core.messages import Admit, End, Orders, Traffic, TreeTraffic
from treefold._engine.wire.protocol import AskStamp, AskVersions, Stamp, Versions, WorkersPython
from treefold._launch.key import find_key
from treefold._libraries.arithmetic import dispatch
from treefold._system.machine import core_versions, raise_descriptor_limit

NODES_A_PROCESS, MACHINES_NODES = 252, 4
MODEL_BYTES, IMAGE_BYTES, WINDOW_BYTES, LINK_RATE = 200_000_000, 40_000_000, 1_000_000, 500e6 / 8 / MACHINES_NODES
POLL_S = 0.002


def costs_s(options):
    """Those of `aperture_job`."""
    seconds = np.random.default_rng(0).lognormal(0, 0.2, 10_007)
    return sleep_of(np.arange(options.shots), seconds * options.seconds / seconds.mean(), 10, options.shots)


class Job(fakes.Cluster):
    """On the nodes of one process."""

    image_bytes = IMAGE_BYTES

    def __init__(self, admit, seconds):
        super().__init__(0, SIZE.workers, seconds, WINDOW_BYTES, LINK_RATE)
        self.admit, self.beat_s = admit, admit.beat_s

    def note_sources(self, now): ...


class Mapper(fakes.Node):
    def __init__(self, job, control, broadcast_s):
        super().__init__(job, len(job.nodes))
        self._control, self._began, self._broadcast_s = control, time.monotonic(), broadcast_s
        job.nodes.append(self)
        heapq.heappush(job.events, (self._began + broadcast_s, self.at, fakes.READY))

    def _traffic(self, now):
        each = int(min((now - self._began) / self._broadcast_s, 1) * LINK_RATE * self._broadcast_s / 2)
        return Traffic((TreeTraffic(each, done=self._is_ready, on_wire=each),) * 2)

    def _send(self, message, now):
        super()._send(message, now)
        self._cluster.statuses.clear()
        self._control.send(message)


class Node(LightNode):
    def __init__(self, facts, jobs, seconds, broadcast_s):
        super().__init__(find_key(), facts)
        self._jobs, self._seconds, self._broadcast_s, self._mappers = jobs, seconds, broadcast_s, {}
        self._is_down = False

    def heard(self, control, message):
        match None if self._is_down else message:
            case AskStamp(path):
                control.send(Stamp(path, "there"))
            case AskVersions():
                python = WorkersPython(os.fsencode(sys.executable), is_shared=True)
                control.send(Versions(None, python, self._facts.processor, message.asked_at))
            case Admit(job) if job not in self._mappers:
                self._jobs[job] = self._jobs.get(job) or Job(message, self._seconds)
                self._mappers[job] = Mapper(self._jobs[job], control, self._broadcast_s)
                self._mappers[job].post(message, time.monotonic())
            case Orders(job) if job in self._mappers:
                self._mappers[job].post(message, time.monotonic())
            case End(job):
                self._jobs.pop(job, None)
            case other:
                super().heard(control, other)

    async def evict(self, down_s):
        """It is silent, and then another node answers at its address."""
        self._is_down = True
        for mapper in self._mappers.values():
            mapper.dies_at = 0
        await asyncio.sleep(down_s)
        self._facts, self._mappers = msgspec.structs.replace(self._facts, node=secrets.token_hex(8)), {}
        self._is_down = False
        for control in [*self.controls]:
            control.abort()


async def serve(options):
    jobs, seconds, facts = {}, costs_s(options), these_facts()
    facts.versions, facts.dispatch = core_versions(), dispatch(facts.machine)
    nodes = [Node(facts, jobs, seconds, options.broadcast_s) for _ in range(options.nodes)]
    for node in nodes:
        node.announce([options.serve], None)
        await node.wait_until_joined(asyncio.Event())
    print("joined", flush=True)

    async def evict():
        for at in itertools.count(0, 7 * MACHINES_NODES) if options.evict_s else ():
            await asyncio.sleep(options.evict_s / 2)
            machine = nodes[at % len(nodes) :][:MACHINES_NODES]
            await asyncio.gather(*(node.evict(options.evict_s / 2) for node in machine))

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(evict())
        while not await asyncio.sleep(POLL_S):
            for job in jobs.values():
                job.run_until(time.monotonic())


def call(cluster, options):
    session, loop, counts, delays = cluster._session, cluster._session._loop, Counter(), [0.0]
    heard = session.heard

    def count(link, message):
        counts[type(message).__name__] += 1
        heard(link, message)

    def tick(due):
        delays.append(loop.time() - due)
        if not job.done():
            loop.call_at(due := loop.time() + 0.01, tick, due)

    session.heard, model = count, np.random.default_rng().bytes(options.model_mb * 10**6)
    began, used = time.monotonic(), time.process_time()
    job = cluster.submit(lambda shot: model[shot], treefold.add, range(options.shots))
    loop.call_soon_threadsafe(tick, loop.time())
    while not (job.done() or ((run := session.runs.get(job.id)) and run.coordinator.reduction.rounds)):
        time.sleep(0.05)
    time.sleep(0.05)
    wall_s, used, stall_s = time.monotonic() - began, time.process_time() - used, max(delays)
    if not job.cancel():
        raise job.exception()
    session.heard, members = heard, run.coordinator.members.values()
    print(
        f"the round began after {wall_s:.1f} s; the caller used {used:.1f} s, or {used / wall_s:.2f} cores, and stalled"
        f" for {stall_s:.2f} s; {counts['Status']} statuses, {counts['Beat']} beats,"
        f" {sum(member.ordered.serial for member in members)} orders, {len(run.coordinator.reduction.holders)} pieces,"
        f" {sum(bool(member.past_causes) for member in members)} nodes lost",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.callers_load", description=__doc__)
    option = parser.add_argument
    option("nodes", type=positive)
    option("shots", type=positive)
    option("--seconds", type=float, default=0.6, help="an ordinary shot's mean; a twentieth take ten times that (0.6)")
    option("--broadcast-s", type=float, default=5, help="(5)")
    option("--model-mb", type=positive, default=MODEL_BYTES // 10**6, help="it is packed, and not sent (200)")
    option("--evict-s", type=float, default=0, help="so often four nodes go silent, and are replaced half of it later")
    option("--calls", type=positive, default=3, help="those after the first know the shots' costs (3)")
    option("--serve", metavar="HEAD", help=argparse.SUPPRESS)
    options = parser.parse_args()
    raise_descriptor_limit()
    if options.serve:
        asyncio.run(serve(options))
    first, *others = sorted(os.sched_getaffinity(0))
    with Loopback() as machine:
        os.sched_setaffinity(0, others or [first])
        _, head = machine.start_head()
        hosts = [
            machine.start(
                *("benchmarks.callers_load", min(NODES_A_PROCESS, options.nodes - at), options.shots),
                *("--seconds", options.seconds, "--broadcast-s", options.broadcast_s),
                *("--evict-s", 0 if at else options.evict_s, "--serve", head),
            )
            for at in range(0, options.nodes, NODES_A_PROCESS)
        ]
        for host in hosts:
            host.stdout.readline()
        os.sched_setaffinity(0, [first])
        print(f"the ideal map takes {costs_s(options).sum() / options.nodes / SIZE.workers:.1f} s")
        with treefold.Cluster(head, min_nodes=options.nodes * 9 // 10, connect_timeout=60) as cluster:
            for _ in range(options.calls):
                call(cluster, options)
                time.sleep(1)


if __name__ == "__main__":
    main()
