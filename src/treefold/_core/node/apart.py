"""When a job that goes to storage leaves its large sums of Windows apart.

Its round adds up any number of pieces as it reads them. So an add that saves little memory only copies, and once the
sums have outgrown the node it would do so from disk to disk, at each level of the tree. See `journal/out.md`.
"""

import functools
from dataclasses import dataclass
from math import inf

from ..form import SAMPLE_BYTES
from ..messages import Admit
from .steps import Partial

LARGE_SHARE, LARGE_BYTES = 1 / 4, 256 << 20  # of the node's memory
MOST_IN_LARGE = 4  # smaller ones are added while they are in memory, since each piece is in every status
IN_MEMORY_SHARE = 2 / 5  # operands of up to so much fit beside their sum
LEAST_SAVING, LEAST_SAVING_ON_DISK = 1 / 4, 2 / 3  # of the operands' bytes


@dataclass(frozen=True)
class Apart:
    large_bytes: float
    in_memory_bytes: float

    @classmethod
    def of(cls, admit: Admit, usable: int) -> "Apart":
        return cls(min(LARGE_SHARE * usable, LARGE_BYTES) if admit.stores else inf, IN_MEMORY_SHARE * usable)

    @property
    def is_on(self) -> bool:
        return self.large_bytes < inf

    def are_large(self, partials: tuple[Partial, ...]) -> bool:
        is_large = self.is_on and sum(each.form.nbytes for each in partials) >= self.large_bytes
        return is_large and len(partials) > 1 and all(each.form.sparse for each in partials)

    def is_worth_a_spill(self, partial: Partial) -> bool:
        return partial.form.sparse and MOST_IN_LARGE * partial.form.nbytes >= self.large_bytes

    def keeps(self, partials: tuple[Partial, ...]) -> bool:
        if not self.are_large(partials):
            return False
        nbytes = sum(each.form.nbytes for each in partials)
        least = LEAST_SAVING if nbytes <= self.in_memory_bytes else LEAST_SAVING_ON_DISK
        return MOST_IN_LARGE * nbytes >= len(partials) * self.large_bytes and _saving(partials) < least


@functools.lru_cache(maxsize=64)
def _saving(partials: tuple[Partial, ...]) -> float:
    """One that has no sample may lie wholly within the rest."""
    covered = len(frozenset[int]().union(*(each.form.sample for each in partials)))
    return 1 - covered / sum(len(each.form.sample) or each.form.nbytes / SAMPLE_BYTES for each in partials)
