"""Passes on, unread, what workers have cached or used. See `_shipping/pack/fills` and `_guards/evidence/notes`."""

from treefold._engine.core.messages import JobId
from treefold._engine.wire.control import Control
from treefold._engine.wire.protocol import Filled

_MOST_IN_A_MESSAGE = 256


class FillRelay:
    """Workers that have cached the same say the same, and that is sent once."""

    def __init__(self, job: JobId) -> None:
        self._job, self._all, self._unsent = job, set[bytes](), list[bytes]()
        self._control: Control | None = None

    def add(self, fills: tuple[bytes, ...]) -> None:
        self._unsent += [each for each in fills if each not in self._all]
        self._all.update(fills)

    def all(self) -> list[bytes]:
        return [*self._all]

    def send(self, control: Control | None) -> None:
        """Before each status, so that the driver learns of no value whose fills it has not compared."""
        if control:
            unsent = self._unsent if control is self._control else [*self._all]  # An earlier one may have lost some.
            self._control, self._unsent = control, []
            for start in range(0, len(unsent), _MOST_IN_A_MESSAGE):
                control.send(Filled(self._job, unsent[start : start + _MOST_IN_A_MESSAGE]))
