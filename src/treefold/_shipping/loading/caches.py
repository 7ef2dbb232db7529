"""The compiled kernels that outlive their jobs in a worker. Each serves one copy of a job at a time."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from treefold._shipping.pack.caches import ONE_COPY_ONLY
from treefold._shipping.pack.variables import Variables

_MOST_KEPT = 1024
_Key = tuple[str, str]
"""A kernel's token, and the stamp of the code and values that it reaches."""


@dataclass(eq=False)
class State:
    """What one copy of a job has loaded."""

    kernels: dict[_Key, Any] = field(default_factory=dict)
    bindings: dict[str, list[Any]] = field(default_factory=dict)
    """What the variables of each name referred to when they were loaded."""

    def note_bindings(self, leaves: Variables) -> None:
        known = set(self.bindings)
        for name, value in leaves:
            if name not in known:
                self.bindings.setdefault(name, []).append(value)

    def has_been_rebound(self, leaves: Variables) -> bool:
        return any(all(value is not each for each in self.bindings.get(name, ())) for name, value in leaves)


class KeptCaches(dict[_Key, Any]):
    """The kernels that no job is using."""

    def take(self, token: str, stamp: str, build: Callable[[], Any], state: State) -> Any:
        if (key := (token, stamp)) not in state.kernels:
            state.kernels[key] = self.pop(key) if key in self else build()
        return state.kernels[key]

    def give_back(self, state: State, leaves: Variables) -> None:
        """If `fn` has assigned to a variable, a kernel may have been compiled with that value."""
        if state.kernels and not state.has_been_rebound(leaves):
            tokens = {token for token, _ in state.kernels}
            for key in [key for key in self if key[0] in tokens]:
                del self[key]
            self.update({key: kernel for key, kernel in state.kernels.items() if key[1] != ONE_COPY_ONLY})
            while len(self) > _MOST_KEPT:
                del self[next(iter(self))]
