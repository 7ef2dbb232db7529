"""`os.environ` is captured state: an item that leaves it changed is refused, unless `scratch=` lists it."""

from collections.abc import Iterator

from treefold._errors import ImpureFunction
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.environ import undo_writes, value_of
from treefold._shipping.pack.settings import swap_variables
from treefold._shipping.pack.variables import quoted


class LeftVariables:
    """Those that a job may leave are in force only during its own tasks."""

    def __init__(self, *, is_checked: bool) -> None:
        self._is_checked = is_checked
        self._left: dict[str, str | None] = {}

    def refuse_writes(self) -> None:
        """After an item. The next might undo the change, so a look after each task would not do."""
        _refuse(undo_writes())

    @around_users_code
    def in_force(self) -> Iterator[None]:
        """For one task."""
        callers = swap_variables(self._left)
        try:
            yield
        finally:
            left = {name: value_of(name) for name in callers} | undo_writes()
            swap_variables(callers)
            self._left = {} if self._is_checked else left
        if self._is_checked:
            _refuse(left)


def _refuse(left: dict[str, str | None]) -> None:
    if left:
        raise ImpureFunction(
            f"fn or op leaves {quoted(sorted(left))} changed in os.environ, so what a later item finds would depend on "
            "its worker. Set it before the job, give it to a program as env=, or put the old value back. "
            "Only if no item needs what another wrote, pass scratch=[os.environ]."
        )
