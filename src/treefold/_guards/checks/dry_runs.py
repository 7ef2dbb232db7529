"""A probe changes no file. See `_guards/tracing/dry_run`."""

from treefold._guards.tracing import write_guard
from treefold._shipping.loading.guard import NO_CHECK, Check, Guard, Task
from treefold._system.lifetimes import Lifetime


class DryRuns(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self._is_spent = False

    def computing(self, task: Task) -> Check:
        return write_guard.as_a_dry_run(self._spend) if task.order.is_dry else NO_CHECK

    def is_spent(self) -> bool:
        return self._is_spent

    def _spend(self) -> None:
        self._is_spent = True


guard = DryRuns()
