"""When a call gives up on its nodes, in its job or before it.

A caller cannot tell dead nodes from a partition, so silence is waited out. Only refusals end a call.
"""

from treefold._engine.core.timings import MOST_PATIENCE_S, NO_NODES_S


class Hope:
    def __init__(self, now: float) -> None:
        self._answered_at = self._hoped_at = self._now = now

    def note(self, now: float, *, answers: bool, may_answer: bool) -> None:
        """Whether a head or a node that the call could use answers, and whether any has not refused."""
        self._now = now
        if answers:
            self._answered_at = now
        if answers or may_answer:
            self._hoped_at = now

    @property
    def is_lost(self) -> bool:
        return self._now - self._hoped_at >= NO_NODES_S

    @property
    def deserves_a_warning(self) -> bool:
        return self._hoped_at - self._answered_at >= MOST_PATIENCE_S
