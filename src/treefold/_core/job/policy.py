"""What a call says about how its items are scheduled. See `treefold.map_reduce`."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Policy:
    rebalance: bool = True
    speculate: bool = False
    """An overdue item also runs on an idle node, so a hung item costs seconds and not the 30 to 600 s before its stop.

    It is off because two copies at once can corrupt a file that `fn` writes. Turn it on if `fn` has no side effects
    and nodes are known to hang or crawl. See journal/attempts.md.
    """
    retries: int = 2
    costs: NDArray[np.float64] | None = field(default=None, compare=False)
    """What each item is expected to cost, in any unit. It is only a hint."""

    def __post_init__(self) -> None:
        if type(self.retries) is not int or self.retries < 0:
            raise ValueError(f"retries must be a whole number of at least 0, not {self.retries!r}")
