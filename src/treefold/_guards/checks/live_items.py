"""Refuses a write to a live value, which a worker that had to build it again would not have."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from treefold._errors import ImpureFunction
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.inputs import Inputs
from treefold._shipping.pack.lazy_fields import LazyFields
from treefold._shipping.pack.variables import Mark, changes, quoted, take_marks


@dataclass(eq=False)
class LiveItem:
    value: Any
    inputs: Inputs
    """Its recipe's. The kernel shows writes to those, so they need no hashing."""
    marks: dict[str, Mark] | None = None
    """As the last check found it, unless a task may have written to it since."""
    lazy: LazyFields = field(default_factory=lambda: LazyFields(tells_of_fills=lambda kind: False))

    def take_marks(self, *, is_first: bool) -> dict[str, Mark]:
        self.inputs.scan()
        with self.lazy.marking(is_first):
            return take_marks([("value", self.value)], (), self.inputs.digest, (), self.inputs.digests, self.lazy)


@around_users_code
def refusing_writes(name: str, items: dict[int, LiveItem], *, is_checked: bool) -> Iterator[None]:
    for item in items.values():
        if not is_checked:
            item.marks, item.lazy = None, LiveItem(None, item.inputs).lazy
        elif item.marks is None:
            item.marks = item.take_marks(is_first=True)
    yield
    for index, item in items.items():
        if item.marks is not None and (changed := changes(item.marks, item.take_marks(is_first=False))):
            raise ImpureFunction(
                f"fn wrote to {quoted(changed)}, in the live value that {name} has for item {index}. After a loss it "
                "is built again, without that write. Work on a copy. If it is only work space, which no later call "
                "reads, list the Persisted in scratch=."
            )
