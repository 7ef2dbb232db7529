"""What a worker checks around each call of `fn`."""

from collections.abc import Callable, Sized
from dataclasses import dataclass
from typing import Any

from treefold._python.last_use import FOLDS

identity: Callable[[object], int] = object.__hash__
"""Like `id`, which calls every audit hook, and so takes longer than a small item."""


@dataclass(slots=True)
class ItemChecks:
    """Each step is due only while its collections are not empty, so a tight loop can ask that without a call."""

    begin: Callable[[], object] = bool
    begin_if: tuple[Sized, Sized] = (), ()
    end: Callable[[], object] = bool
    end_if: Sized = ()
    item_id: int = 0
    """That of the last item to have begun."""

    def around(self, fn: Callable[[Any], Any]) -> Callable[[Any], Any]:
        (one, other), end_if = self.begin_if, self.end_if

        def checked(item: Any) -> Any:
            if one or other:
                self.begin()
            self.item_id = identity(item)
            value = fn(item)
            if end_if:
                self.end()
            return value

        FOLDS.add(checked.__code__)
        return checked
