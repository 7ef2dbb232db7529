"""Refuses a precision that `fn` sets for good. A loop's `op` would have it, and a merge in another process does not."""

import operator
from collections.abc import Iterator
from typing import Any

from treefold._errors import ImpureFunction
from treefold._guards.checks.task import CheckedTask
from treefold._libraries.precision import precisions
from treefold._python.contexts import around_users_code
from treefold._python.objects import referents, walk
from treefold._shipping.pack.settings import Settings

_MOST_SEARCHED = 1000


@around_users_code
def checking_precision(task: CheckedTask, settings: Settings, op: Any) -> Iterator[None]:
    """A change does no harm unless `op` is to calculate with such numbers."""
    before = precisions(settings)
    task.suspicions.append(lambda: precisions(settings) != before)
    yield
    now = precisions(settings)
    for library in (name for name in now if now[name] != before[name]):
        operands = [each for each in task.values.values() if not (op is operator.add and type(each) in (list, tuple))]
        parts = referents(operands, *walk(operands, most=_MOST_SEARCHED))
        if any(str(type(each).__module__).partition(".")[0] == library for each in parts):
            raise ImpureFunction(
                f"fn leaves the precision of {library} changed, and op would not have it in every process. "
                "Set it before the job."
            )
