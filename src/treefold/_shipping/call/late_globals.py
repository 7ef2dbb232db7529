"""What a function's earlier calls have shown that its workers need."""

import sys

from treefold._python.objects import is_larger
from treefold._shipping.call.lasting_code import LastingCode
from treefold._shipping.pack.code import CodePart, Shipment
from treefold._shipping.pack.identity import Space, globals_of


class LateGlobals:
    """The large globals that a function's workers last asked for. Its next call sends them with `fn`, as blocks."""

    def __init__(self, lasting: LastingCode | None = None) -> None:
        self.lasting = lasting or LastingCode()
        """All functions on a cluster share it."""
        self.names: list[tuple[Space, str]] = []
        self.packages: set[str] = set()
        """Those that its workers have imported, whether or not any code names them."""

    def without_names(self) -> "LateGlobals":
        """For a call that copies its inputs, and so should not send what it may not need."""
        other = LateGlobals(self.lasting)
        other.packages = self.packages
        return other

    def send_ahead(self, shipment: Shipment, memory: int) -> list[CodePart]:
        """This call may need none of them, so they get only a share of a node."""
        reach, names = shipment.reach, self.names
        for space, name in names:
            held = globals_of(sys.modules[str(space)]) if space in sys.modules else {}
            if name in held and not is_larger(held[name], memory // 4 // len(names)):
                reach.pending += reach.unsent(reach.add_space(held), [name])
        return [shipment.add({}, lenient=True)] if reach.pending else []
