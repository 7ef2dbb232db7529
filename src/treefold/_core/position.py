"""Three words that a worker shares with its node, and that outlive it.

They say which item `fn` is on, whether the worker is to stop, and whether it would: a test of `fn` does not.
"""

WORD_BYTES = 8
POSITION_BYTES = 3 * WORD_BYTES
NO_ITEM = 0
"""Otherwise the first word is the item's index plus one."""


def new_position() -> memoryview:
    return memoryview(bytearray(POSITION_BYTES)).cast("q")


def item_at(words: bytes) -> int | None:
    position = memoryview(words).cast("q")[0] if len(words) == POSITION_BYTES else NO_ITEM
    return None if position == NO_ITEM else position - 1
