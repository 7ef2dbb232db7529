"""What a call says about how its items are scheduled. See `treefold.map_reduce`."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Policy:
    rebalance: bool = True
    speculate: bool = False
    retries: int = 2

    def __post_init__(self) -> None:
        if type(self.retries) is not int or self.retries < 0:
            raise ValueError(f"retries must be a whole number of at least 0, not {self.retries!r}")
