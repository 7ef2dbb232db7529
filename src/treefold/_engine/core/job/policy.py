"""What a call says about how its items are scheduled. See `treefold.map_reduce`."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.job.goals import Agenda
from treefold._engine.core.job.sections import Cadence
from treefold._engine.core.job.waves import StreamUse
from treefold._engine.core.messages import NodeId
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.whereabouts import Placement


@dataclass(frozen=True)
class Policy:
    rebalance: bool = True
    speculate: bool = False
    retries: int = 2
    costs: NDArray[np.float64] | None = field(default=None, compare=False)
    """What each item is expected to cost, in any unit. It is only a hint."""
    replaces: bool = False
    """Whether the call has an `on_error`."""
    away_since: dict[str, float] = field(default_factory=dict, compare=False)
    """When the nodes that have lately gone did so, by their addresses. They may be restarting."""
    drained: frozenset[str] = frozenset()
    """Those of them that were taken out on purpose. A job may wait for one to run at all, but no verdict does."""
    agenda: Agenda | None = None
    """None for a plain job."""
    cadence: Cadence | None = None
    """With one, its goals are cut into sections."""
    stream_use: StreamUse = field(default_factory=StreamUse, compare=False)
    homes: dict[NodeId, Ranges] = field(default_factory=dict, compare=False)
    """Where persisted items have their values, or others their state."""
    placement: Placement = field(default_factory=Placement, compare=False)
    written: Ranges = field(default_factory=list, compare=False)
    """For a repair: the items that wrote a file or started a program in the first run."""
    rebuilds_rewrite: bool = field(default=False, compare=False)
    """Whoever takes over an item writes the files of its live values again, as a repair would."""

    def __post_init__(self) -> None:
        if type(self.retries) is not int or self.retries < 0:
            raise ValueError(f"retries must be a whole number of at least 0, not {self.retries!r}")
