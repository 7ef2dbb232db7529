"""Whether a group of ranks is working. If one hangs, the others spin as they wait for it, which must not hide that."""

from treefold._engine.node.footprint import activity, children_of


class GroupsPulse:
    def __init__(self, ranks: int) -> None:
        self._ranks, self._beats, self._last = ranks, 0, dict[int, int]()

    def take(self, leader: int) -> int:
        """A number that changes once each rank has done something."""
        children = children_of(leader)  # `mpiexec` is the first, and the ranks follow.
        now = {pid: activity(pid) for pid in children[1 : 1 + self._ranks] or children}
        if all(self._last.get(pid) != each for pid, each in now.items()):
            self._beats, self._last = self._beats + 1, now
        return self._beats
