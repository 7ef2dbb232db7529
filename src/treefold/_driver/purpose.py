"""What differs between calls as they start. `imap`, `persist` and `checkpoint=` each have a subclass."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from treefold._driver.links import Link
from treefold._driver.merger import Taker
from treefold._driver.source import Source
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.messages import Admit
from treefold._ops.initial import empty_result
from treefold._options import CallOptions
from treefold._shipping.call.packed_job import PackedJob
from treefold._stores.checkpoint.call import PersistedFacts

AnySource = TypeVar("AnySource", bound=Source)
AJob = TypeVar("AJob", bound=PackedJob)


@dataclass
class Launch(Generic[AnySource]):
    """A job that is about to go to the loop."""

    source: AnySource
    admit: Admit
    policy: Policy
    taker: Taker | None = None
    last_digests: bytes = b""
    """Those of the source's last blocks, which need no hashing."""


class Purpose:
    """The reduced value goes to the caller, or to its `out=`."""

    suits_a_crew = True

    def pack(self, fn: Any, op: Any, items: Any, given: CallOptions, **how: Any) -> PackedJob:
        return self.pack_as(PackedJob, fn, op, items, given, **how)

    def pack_as(self, make: Callable[..., AJob], fn: Any, op: Any, items: Any, given: CallOptions, **how: Any) -> AJob:
        return make(fn, op, items, given, **how)

    def persisted_facts(self) -> PersistedFacts:
        return PersistedFacts()

    def empty_result(self, given: CallOptions) -> Any:
        return empty_result(given["initial"])

    def prepare(self, launch: Launch[PackedJob], links: list[Link]) -> None:
        pass
