"""A value on its way to this node. A whole round's outlasts the round, so the next need not start it again."""

import threading
from dataclasses import dataclass, field

from treefold._engine.core.node.commands import ValueId
from treefold._engine.node.arena import Segment
from treefold._engine.wire.streams import Begun


@dataclass
class Incoming:
    value: ValueId
    segment: Segment | None = None
    begun: Begun = field(default_factory=Begun)
    has_come: bool = False
    turn: threading.Lock = field(default_factory=threading.Lock)
    """The thread of an earlier round may still be writing."""

    def let_go(self) -> None:
        self.segment, self.begun = None, Begun()
