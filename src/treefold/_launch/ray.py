"""A node on each machine of a Ray cluster, held by an actor that has its cores. Ray ends actors with their caller."""

import contextlib
import os
import time
from collections.abc import Callable, Container, Iterator
from typing import Any

import ray
from ray.exceptions import RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from treefold._engine.core.timings import QUESTION_S, STOP_S
from treefold._launch.hosted import STILL_BUSY, NodeRequest, StartOutcome, started_addresses
from treefold._system.gpus import VISIBLE_GPUS

_POLL_S, _TURN_S = 0.1, 5.0


class RayNodes:
    """The machines whose cores one caller holds."""

    def __init__(self, request: NodeRequest) -> None:
        if not ray.is_initialized():  # Ray would start a cluster of its own
            raise RuntimeError("from_ray needs a Ray cluster: call ray.init() first")
        self._request, self._holder, self._connection = request, ray.remote(TreefoldNode), _connection()
        self._actors: dict[str, Any] = {}
        self._starts: dict[str, Any] = {}
        self._addresses: dict[str, str] = {}
        """Of the nodes that have started. All three are by the machine's name."""

    @contextlib.contextmanager
    def first_nodes(self, timeout_s: float) -> Iterator[list[str]]:
        deadline = time.monotonic() + timeout_s
        try:
            with _turn_to_ask(timeout_s / 2):
                self._ask_the_free_machines()
                found = self._outcomes(min(_TURN_S, deadline - time.monotonic()))
            found |= self._outcomes(deadline - time.monotonic()) | dict.fromkeys(self._starts, STILL_BUSY)
            self._withdraw()
            yield started_addresses("Ray", found)
        finally:
            if self.can_be_asked():
                _wait([self._actors[name].stop.remote() for name in self._addresses], STOP_S)
                for name in [*self._actors]:
                    self._release(name)

    def can_be_asked(self) -> bool:
        """`ray.shutdown` ends its actors for good."""
        return bool(ray.is_initialized()) and _connection() == self._connection

    def release_the_lost(self, answering: Container[str]) -> None:
        """A node that is not among those `answering` is kept for as long as its actor may still hold it."""
        doubted = [name for name, address in self._addresses.items() if address not in answering]
        questions = {self._actors[name].outcome.remote(): name for name in doubted}
        for question in _wait([*questions], QUESTION_S):
            if not _outcome(question).address:
                self._release(questions[question])

    def provide(self, cores: int, is_closed: Callable[[], bool]) -> dict[str, StartOutcome]:
        """A request waits for a busy machine for as long as cores are wanted, and delays no other."""
        if cores:
            self._ask_the_free_machines()
        found = self._outcomes(0)
        if not cores:
            self._withdraw()
        return found

    def _ask_the_free_machines(self) -> None:
        for machine in ray.nodes():
            host, has = machine["NodeManagerAddress"], machine["Resources"]
            name = f"{host} ({machine['NodeID'][:8]})"
            if machine["Alive"] and has.get("CPU", 0) >= 1 and name not in self._actors:
                node = self._request.on(host, int(has["CPU"]), int(has.get("memory", 0)))
                self._actors[name] = self._holder.options(
                    num_cpus=node.workers,
                    num_gpus=int(has.get("GPU", 0) * node.workers / int(has["CPU"])),
                    scheduling_strategy=NodeAffinitySchedulingStrategy(machine["NodeID"], soft=False),
                ).remote()
                self._starts[name] = self._actors[name].start.remote(node)

    def _outcomes(self, timeout_s: float) -> dict[str, StartOutcome]:
        ready = _wait([*self._starts.values()], timeout_s)
        found = {name: _outcome(start) for name, start in self._starts.items() if start in ready}
        for name, outcome in found.items():
            del self._starts[name]
            self._addresses[name] = outcome.address
            if not outcome.address:
                self._release(name)
        return found

    def _withdraw(self) -> None:
        while self._starts:
            self._release(self._starts.popitem()[0])

    def _release(self, name: str) -> None:
        self._addresses.pop(name, None)
        ray.kill(self._actors.pop(name))


def _connection() -> object:
    """The first drivers of all clusters have one id. Ray Client's worker has none."""
    return [getattr(ray.get_runtime_context().worker, name, None) for name in ("worker_id", "current_node_id")]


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

    def outcome(self) -> StartOutcome:
        return StartOutcome(self._group.address if self._group.running() else "")

    def stop(self) -> None:
        self._group.close()
