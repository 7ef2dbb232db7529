"""Which item `fn` is on, in one word of memory that outlives the process if it is shared."""

POSITION_BYTES = 8
NO_ITEM = 0
"""Otherwise the word is the item's index plus one."""


def new_position() -> memoryview:
    return memoryview(bytearray(POSITION_BYTES)).cast("q")


def item_at(word: bytes) -> int | None:
    position = memoryview(word).cast("q")[0] if len(word) == POSITION_BYTES else NO_ITEM
    return None if position == NO_ITEM else position - 1
