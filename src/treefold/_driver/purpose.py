"""What differs between calls as they start. `imap`, `persist` and `checkpoint=` each have a subclass."""

from dataclasses import dataclass
from typing import Any

from .._call.packed_job import PackedJob
from .._core.job.policy import Policy
from .._core.messages import Admit
from .._ops.initial import empty_result
from .._options import CallOptions
from .links import Link
from .merger import Taker


@dataclass
class Launch:
    """A job that is about to go to the loop."""

    packed: PackedJob
    admit: Admit
    policy: Policy
    taker: Taker | None = None


class Purpose:
    """The reduced value goes to the caller, or to its `out=`."""

    suits_a_crew = True

    def pack(self, fn: Any, op: Any, items: Any, given: CallOptions, **how: Any) -> PackedJob:
        return PackedJob(fn, op, items, given, **how)

    def empty_result(self, given: CallOptions) -> Any:
        return empty_result(given["initial"])

    def prepare(self, launch: Launch, links: list[Link]) -> None:
        pass
