"""Which workers may have live values, and when they are to let go of them."""

from collections.abc import Collection

from treefold._engine.core.messages import DriverId
from treefold._engine.core.node.commands import Command, ReleaseLive
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.workers import WorkerTable
from treefold._engine.core.parcels import Keep


class LiveValues:
    def __init__(self, workers: WorkerTable, jobs: Collection[NodeJob], commands: list[Command]) -> None:
        self._workers, self._jobs, self._commands = workers, jobs, commands
        self._told: dict[DriverId, Keep] = {}

    def obey(self, driver: DriverId, keep: Keep) -> None:
        self._told[driver] = Keep(live=keep.live, newest=keep.newest)
        self.release(driver)

    def release(self, driver: DriverId) -> None:
        """Those that the driver has let go of, and that no job of its reads."""
        if not (told := self._told.get(driver)):
            return
        used = {*told.live, *(series for job in self._jobs if job.driver == driver for series in job.admit.live)}
        for worker in (each for each in self._workers.all.values() if each.driver == driver and not each.ending):
            for series in [each for each in worker.recipes if each <= told.newest and each not in used]:
                del worker.recipes[series]
                self._commands.append(ReleaseLive(worker.id, series))

    def forget(self, driver: DriverId) -> None:
        self._told.pop(driver, None)
