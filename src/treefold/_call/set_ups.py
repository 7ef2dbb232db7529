"""The caller's record of what workers' set-ups have done to files. See `_worker/checks/set_ups`."""

from collections import defaultdict

from treefold._system.file_changes import DESTROYED, MADE, WRITTEN, Writer

of_earlier_calls: dict[str, dict[str, int]] = {}
"""By cached function, what became of the paths that it made, if items have written to any."""


class SetUpRecord:
    def __init__(self) -> None:
        self.earlier = of_earlier_calls.copy()
        self._of_functions = defaultdict[str, dict[str, int]](dict)
        self._makers: dict[tuple[str, str], Writer] = {}
        self._repeated: set[tuple[str, str]] = set()
        self._fates = defaultdict[tuple[str, str], int](int)

    def add(self, function: str, writer: Writer, news: list[tuple[str, str, int]]) -> str:
        """Each has a path and its disk. It gives one on which a set-up could destroy items' output, or nothing."""
        paths = self._of_functions[function]
        for path, disk, how in news:
            self._fates[path, disk] |= how
            paths[path] = paths.get(path, 0) | how
            if how & (MADE | DESTROYED) and self._makers.setdefault((path, disk), writer).is_a_rival_of(writer):
                self._repeated.add((path, disk))
        if function and any(how & WRITTEN for *_, how in news):
            known = of_earlier_calls.get(function, {})
            of_earlier_calls[function] = known | {path: how | known.get(path, 0) for path, how in paths.items()}
        at_risk = (key for path, disk, _ in news if (key := (path, disk)) in self._repeated)
        return next((key[0] for key in at_risk if self._fates[key] & DESTROYED and self._fates[key] & WRITTEN), "")
