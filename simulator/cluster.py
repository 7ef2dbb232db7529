"""A scenario's machines, and the nodes and drivers on them. Faults and checks act on these."""

from collections.abc import Callable

from treefold._engine.core.messages import JobId

from .common import Common
from .driver import Driver
from .network import Machine, put_in_racks
from .node import Node
from .run import Run
from .scenario import Scenario

RESTART_S = 0.5


class Cluster(Common):
    node_type, driver_type = Node, Driver

    def __init__(self, scenario: Scenario, **options) -> None:
        super().__init__(scenario, **options)
        self.machines = [Machine(f"host{index}", scenario.link_rate) for index in range(len(scenario.nodes))]
        if scenario.rack_size:
            put_in_racks(self.machines, scenario.rack_size, scenario.uplink_rate)
        self._node_specs = dict(zip(self.machines, scenario.nodes, strict=True))
        self.drivers = {
            number: self.driver_type(self, Machine(f"driver{number}", scenario.link_rate), f"driver{number}")
            for number in sorted({spec.driver for spec in scenario.jobs})
        }
        self.hosts.update({driver.id: driver for driver in self.drivers.values()})
        self.healed = False

    def boot(self, machine: Machine) -> None:
        if not machine.host:
            machine.powered = True
            node = f"{self.random.getrandbits(24):06x}@{machine.address}"
            self.hosts[node] = self.node_type(self, machine, node, self._node_specs[machine])

    def join(self, machine: Machine) -> None:
        self.boot(machine)
        for driver in self.drivers.values():
            driver.learn_of(machine)

    def add_machine(self, like: Machine) -> Machine:
        machine = Machine(f"host{len(self.machines)}", like.rate, uplink=like.uplink)
        self.machines.append(machine)
        self._node_specs[machine] = self._node_specs[like]
        self.join(machine)
        return machine

    def abandon_jobs_of(self, driver: Driver) -> None:
        for job, spec in self.specs.items():
            if self.drivers[spec.driver] is driver and job not in self.ended:
                self.ended[job] = None
                for rerun in self.reruns_of(job):
                    self.sections[rerun].resume(self.sections[job])
                    heir = self.drivers[self.specs[rerun].driver]
                    heir.after(RESTART_S, Run, heir, rerun)

    def reruns_of(self, job: JobId) -> list[JobId]:
        return [other for other, spec in self.specs.items() if spec.sections and f"job{spec.sections.resumes}" == job]

    def while_jobs_run(self, action: Callable, *args) -> None:
        if not self.all_ended():
            action(*args)

    def all_ended(self) -> bool:
        return len(self.ended) == len(self.specs)
