"""What a driver and a node tell each other about the values that `persist` leaves on nodes.

Unlike a job's messages, these state changes, since a node may have thousands. On a new connection it is asked for all.
"""

from msgspec import Struct, field

from treefold._engine.core.messages import Message, Peer
from treefold._engine.core.tree import Span

SeriesId = int
"""One `persist` call's values, among those of its driver."""


class Parcel(Struct, frozen=True, order=True, array_like=True, gc=False):
    """Consecutive values that are stored, and move, together. It never changes."""

    series: SeriesId
    start: int
    stop: int
    name: bytes
    """The digest of its values' digests. An attempt that gave other values has made another parcel."""
    nbytes: int
    is_irreplaceable: bool = False
    """Some value is not known to get the same digest if it is made again."""

    @property
    def span(self) -> Span:
        return self.start, self.stop


Source = tuple[Parcel, Peer]


class Holds(Message):
    """From a node. It comes before any status that shows the items of those parcels as done."""

    serial: int
    added: list[Parcel]
    lacking: list[Parcel]
    """It has lost these, or has failed to fetch them."""
    is_whole: bool
    is_leaving: bool


class Keep(Message):
    drop: list[Parcel] = field(default_factory=list)
    fetch: list[Source] = field(default_factory=list)
    confirmed: list[Parcel] = field(default_factory=list)
    """They have the digests that counted, so a job may read them without asking."""
    may_leave_after: int = 0
    """It has nothing to hand over, unless it has sent a `Holds` with a higher serial."""
    asks_for_all: bool = False
    irreplaceable: list[SeriesId] = field(default_factory=list)
    """All those with values that a repair might not bring back."""
    live: list[SeriesId] = field(default_factory=list)
    newest: SeriesId = 0
    """Up to this series, workers are to keep the live and loaded values of only those."""
