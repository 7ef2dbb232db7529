"""What a driver's jobs share: its links to the nodes."""

from dataclasses import dataclass, field
from typing import Any

from treefold._engine.core.job.crews import Crews
from treefold._engine.core.messages import DriverId, JobId, Message, NodeId

from .clock import Signal
from .common import Common
from .network import Control, Host, Machine
from .node import Node


@dataclass
class Link:
    node: Node
    control: Control | None = None
    opened_at: float = 0.0
    heard_at: float = 0.0
    silent: bool = False
    is_leaving: bool = False
    wants_redial: bool = False
    changed: Signal = field(default_factory=Signal)

    def send(self, message: Message) -> None:
        if self.control:
            self.control.send(message)

    def redial(self) -> None:
        self.wants_redial = True
        self.changed.notify()


class DriverState(Host):
    def __init__(self, world: Common, machine: Machine, driver: DriverId) -> None:
        super().__init__(world.network, machine)
        self.world, self.id = world, driver
        self.links: dict[NodeId, Link] = {}
        self.runs: dict[JobId, Any] = {}
        self.crews = Crews(least_spared=1) if world.scenario.acts_large else Crews()
        self.link_rate: float | None = None
        self.silent_addresses: set[str] = set()
        self.gone_at: dict[Node, float] = {}
