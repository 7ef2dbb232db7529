"""A job's kind of node covers only the libraries that it names. For any other, the first node to use it decides."""

from collections.abc import Iterable, Mapping

from treefold._errors import EnvironmentMismatch
from treefold._system.machine import canonical

Node = tuple[str, Mapping[str, str]]
"""Its processor for this job, and its `dispatch`."""
_FACT = "instructions "


class LateInstructions:
    """They hold for the whole job, and for a run that resumes it."""

    def __init__(self, foreseen: frozenset[str]) -> None:
        self._foreseen = foreseen
        self._first: dict[str, str] = {}
        """By library and kind of node."""
        self.nodes: list[Node] = []
        """Those that the cluster has as the call resumes."""

    def check(self, nodes: list[Node], used: Iterable[str]) -> None:
        """For the nodes that have mapped items."""
        for name in sorted({*map(canonical, used)} - self._foreseen):
            for kind, dispatch in nodes:
                if (own := dispatch.get(name)) and self._first.setdefault(f"{_FACT}{name} {kind}", own) != own:
                    raise EnvironmentMismatch(
                        f"the job ran on nodes where {name} computes with different instructions. Import it at the top "
                        "of your script and name it in fn, so that the job keeps to one kind of node."
                    )

    def facts(self) -> dict[str, str]:
        return self._first.copy()

    def adopt(self, facts: dict[str, str]) -> None:
        self._first.update(facts)

    def differences(self, facts: dict[str, str]) -> list[str]:
        found = []
        for key, then in facts.items():
            _, name, kind = key.split(" ", 2)
            now = {self._first.get(key, dispatch.get(name)) for its_kind, dispatch in self.nodes if its_kind == kind}
            if now and then not in now:
                found.append(f"the instructions that {name} uses on the nodes")
        return found


def split_facts(facts: dict[str, str]) -> tuple[dict[str, str], dict[str, str]]:
    """A save's facts about instructions, and all its others."""
    ours = {key: value for key, value in facts.items() if key.startswith(_FACT)}
    return ours, {key: value for key, value in facts.items() if key not in ours}
