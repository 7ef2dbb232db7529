"""When a node leaves its large sums of Windows apart. See `journal/large-sums.md`.

An add of Windows needs new memory for its sum, so one that saves little only copies. Beyond the node's memory it would
do so from disk to disk, at each level of the tree. A round adds up any number of pieces as it reads them.
"""

from treefold._engine.core import ranges
from treefold._engine.core.form import SAMPLE_BYTES, Form
from treefold._engine.core.node.commands import ValueId
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.steps import Partial

# These shares are of the node's memory.
LARGE_RESULT_SHARE, LARGE_SHARE = 1 / 4, 1 / 16
LARGE_STORED_SHARE, LARGE_STORED_BYTES = 1 / 4, 256 << 20
IN_MEMORY_SHARE = 2 / 5  # operands of up to so much fit beside their sum
ROOMY_SHARE = 2 / 3  # the rest is for workers and their results
MOST_IN_LARGE = 4  # smaller ones are added in any case, since each piece is in every status
LEAST_SAVING, LEAST_SAVING_ON_DISK = 1 / 8, 2 / 3  # of the operands' bytes


class Apart:
    def __init__(self, usable: int, ledger: Ledger, *, stores: bool, rebalance: bool = True) -> None:
        self._usable, self._ledger, self._stores, self._rebalance = usable, ledger, stores, rebalance
        self.large_bytes = int(min(LARGE_STORED_SHARE * usable, LARGE_STORED_BYTES) if stores else LARGE_SHARE * usable)
        self._kept: set[tuple[ValueId, ValueId, int]] = set()
        """Each group by its ends and its length. It may have thousands of sums, and every decision asks about it."""

    def is_on(self, dense_bytes: int) -> bool:
        return self._stores or (self._rebalance and dense_bytes > LARGE_RESULT_SHARE * self._usable)

    def concerns(self, form: Form) -> bool:
        return form.sparse and self.is_on(form.dense_bytes)

    def are_large(self, partials: tuple[Partial, ...]) -> bool:
        are_sums = len(partials) > 1 and all(self.concerns(each.form) for each in partials)
        return are_sums and sum(each.form.nbytes for each in partials) >= self.large_bytes

    def is_worth_a_spill(self, partial: Partial) -> bool:
        return self.concerns(partial.form) and MOST_IN_LARGE * partial.form.nbytes >= self.large_bytes

    def keeps(self, partials: tuple[Partial, ...]) -> bool:
        """Once it has said so of a group, it always does."""
        key = partials[0].value, partials[-1].value, len(partials)
        if key not in self._kept and self.are_large(partials) and not self._is_worth_an_add(partials):
            self._kept.add(key)
        return key in self._kept

    def are_grown(self, partials: tuple[Partial, ...]) -> bool:
        """Whether no add in memory is to be expected of them."""
        if len(partials) > 1:
            return self.keeps(partials)
        return 2 * partials[0].form.nbytes > IN_MEMORY_SHARE * self._usable

    def _is_worth_an_add(self, partials: tuple[Partial, ...]) -> bool:
        nbytes, ledger = sum(each.form.nbytes for each in partials), self._ledger
        if MOST_IN_LARGE * nbytes < len(partials) * self.large_bytes:
            return True
        total, are_in_memory = _sum_bytes(partials, nbytes), all(ledger.in_memory(each.value) for each in partials)
        has_room = ledger.pinned_bytes + ledger.value_bytes + total <= ROOMY_SHARE * self._usable
        if are_in_memory and has_room and not self._stores and _striped_again(partials) > total:
            return True
        is_cheap = are_in_memory and nbytes <= IN_MEMORY_SHARE * self._usable
        return 1 - total / nbytes >= (LEAST_SAVING if is_cheap else LEAST_SAVING_ON_DISK)


def _striped_again(partials: tuple[Partial, ...]) -> int:
    """The bytes that an add spares a striped round, which fills in each piece from its first cell to its last."""
    extents = [ranges.subtract([(0, each.form.dense_bytes)], ranges.union(each.form.blank)) for each in partials]
    return sum(map(ranges.size, extents)) - ranges.size(ranges.union(*extents))


def _sum_bytes(partials: tuple[Partial, ...], nbytes: int) -> float:
    """One that has no sample may lie wholly within the rest. A sum that covers over half of the result is dense."""
    covered = len(frozenset[int]().union(*(each.sample for each in partials)))
    sparse_bytes = nbytes * covered / sum(len(each.sample) or each.form.nbytes / SAMPLE_BYTES for each in partials)
    return dense_bytes if 2 * sparse_bytes > (dense_bytes := partials[0].form.dense_bytes) else sparse_bytes
