"""Five words that a worker shares with its node, and that outlive it.

They say which item `fn` is on, whether the worker is to stop, and whether it would: a test of `fn` does not.
The last two say for how many nanoseconds in all it has waited for streams, and until when.
"""

WORD_BYTES = 8
POSITION_BYTES = 8 * WORD_BYTES
WAITED, WAITED_UNTIL, LEASE, IS_A_REPEAT, AT_THE_FENCE = 3, 4, 5, 6, 7
NO_ITEM = 0
"""Otherwise the first word is the item's index plus one."""


def new_position() -> memoryview:
    return memoryview(bytearray(POSITION_BYTES)).cast("q")


def waited_s(position: memoryview) -> float:
    return position[WAITED] / 1e9


def item_at(words: bytes) -> int | None:
    position = memoryview(words).cast("q")[0] if len(words) == POSITION_BYTES else NO_ITEM
    return None if position == NO_ITEM else position - 1
