"""A node on each machine of a Ray cluster, held by an actor that has its cores. Ray ends actors with their caller."""

import contextlib
import os
import time
from collections.abc import Iterator
from typing import Any

import ray
from ray.exceptions import RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from treefold._core.timings import STOP_S
from treefold._launch.hosted import STILL_BUSY, NodeRequest, StartOutcome, started_addresses
from treefold._system.gpus import VISIBLE_GPUS

_POLL_S, _TURN_S = 0.1, 5.0


@contextlib.contextmanager
def ray_nodes(request: NodeRequest, timeout_s: float) -> Iterator[list[str]]:
    if not ray.is_initialized():  # Ray would start a cluster of its own
        raise RuntimeError("from_ray needs a Ray cluster: call ray.init() first")
    holder, actors, starts, found = ray.remote(TreefoldNode), {}, {}, {}
    deadline = time.monotonic() + timeout_s
    try:
        with _turn_to_ask(timeout_s / 2):
            for machine in ray.nodes():
                host, has = machine["NodeManagerAddress"], machine["Resources"]
                if machine["Alive"] and has.get("CPU", 0) >= 1:
                    node = request.on(host, int(has["CPU"]), int(has.get("memory", 0)))
                    name = f"{host} ({machine['NodeID'][:8]})"
                    actors[name] = holder.options(
                        num_cpus=node.workers,
                        num_gpus=int(has.get("GPU", 0) * node.workers / int(has["CPU"])),
                        scheduling_strategy=NodeAffinitySchedulingStrategy(machine["NodeID"], soft=False),
                    ).remote()
                    starts[name] = actors[name].start.remote(node)
            _wait([*starts.values()], min(_TURN_S, deadline - time.monotonic()))
        ready = _wait([*starts.values()], deadline - time.monotonic())
        found = {name: _outcome(start) if start in ready else STILL_BUSY for name, start in starts.items()}
        for name in [name for name, outcome in found.items() if not outcome.address]:
            ray.kill(actors.pop(name))
        yield started_addresses("Ray", found)
    finally:
        if ray.is_initialized():
            _wait([actor.stop.remote() for name, actor in actors.items() if name in found], STOP_S)
            for actor in actors.values():
                ray.kill(actor)


@contextlib.contextmanager
def _turn_to_ask(patience_s: float) -> Iterator[None]:
    """Two callers that asked at once could each get a machine that the other waits for.

    The turn is an actor's name. A caller that has been paused in its turn is not waited for.
    """
    named = ray.remote(type("TreefoldTurn", (), {})).options(name="turn to ask", namespace="treefold", num_cpus=0)
    turn, deadline = None, time.monotonic() + min(patience_s, 4 * _TURN_S)
    try:
        while turn is None and time.monotonic() < deadline:
            try:
                turn = named.remote()
            except ValueError:  # The name is taken.
                time.sleep(_POLL_S)
        yield
    finally:
        if turn is not None:
            ray.kill(turn)


def _wait(calls: list[Any], timeout_s: float) -> set[Any]:
    return set(ray.wait(calls, num_returns=len(calls), timeout=max(timeout_s, 0))[0]) if calls else set()


def _outcome(start: Any) -> StartOutcome:
    try:
        return StartOutcome(*ray.get(start))
    except RayError as error:
        return StartOutcome(failure=str(error))


class TreefoldNode:
    """Ray shows this name in its dashboard and its list of processes."""

    def start(self, node: NodeRequest) -> StartOutcome:
        os.environ[VISIBLE_GPUS] = ",".join(map(str, ray.get_gpu_ids()))  # If there are none, Ray leaves all in sight.
        self._group, outcome = node.start()
        return outcome

    def stop(self) -> None:
        self._group.close()
