"""A probe changes no file. See `_guards/tracing/dry_run`."""

import os
import tempfile
from collections.abc import Container, Iterator

from treefold._engine.core.form import Effects
from treefold._guards.checks.left_programs import has_a_child
from treefold._guards.open_files import files
from treefold._guards.open_files.descriptors import descriptors, new_handles
from treefold._guards.tracing import tracing, write_guard
from treefold._guards.tracing.dry_run import DryRun
from treefold._libraries.cache_folders import cache_starts, is_in_a_cache
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import NO_CHECK, Check, Guard, Task
from treefold._system.lifetimes import Lifetime
from treefold._system.memory_maps import memory_maps


class NoDryRun(OSError):
    """The probe shows nothing, so the verdict goes by time. The node knows it by its name."""


class DryRuns(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.effects = Effects(0)
        """Once a probe has made a change, the worker may hold files that nobody else sees."""

    def computing(self, task: Task) -> Check:
        return self._diverting(task) if task.order.is_dry else NO_CHECK

    def is_spent(self) -> bool:
        return bool(self.effects)

    @around_users_code
    def _diverting(self, task: Task) -> Iterator[None]:
        key, logs = os.urandom(8), write_guard.logs()
        if way := _way_past_a_tracer(task.workers_own, logs):
            raise NoDryRun(way)
        files.flush_all()
        try:
            folder = f"{tempfile.gettempdir()}/probe{key.hex()}"
            outer = [tracing.ask("guard", (key, DryRun, *write_guard.cache_places(), logs, folder))]
        except OSError as error:
            if task.order.may_write:
                raise NoDryRun(error) from None
            outer = []
        try:
            yield
        finally:
            files.flush_all()
            for path, is_refused in tracing.ask("end_guard", key, [], *outer) if outer else ():
                self.effects = Effects.WROTE
                if is_refused:
                    raise NoDryRun(path) from None


def _way_past_a_tracer(workers_own: Container[int], logs: Container[str]) -> str:
    """What a probe puts into a buffer, a map or a running program would reach the real file, if only later."""
    handles = new_handles({}, descriptors(but=workers_own))
    paths = [path for each, path in handles.items() if each.is_a_file() and not each.only_reads() and path not in logs]
    paths += (each.path for each in memory_maps(only_shared=True) if each.is_writable and os.path.isfile(each.path))
    caches = (*cache_starts(*write_guard.cache_places()),)
    return next((path for path in paths if not is_in_a_cache(path, caches)), "a running program" * has_a_child())


guard = DryRuns()
