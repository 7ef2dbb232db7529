"""The words that a worker shares with its node and its tracer, and that outlive it.

The first three say which item `fn` is on, whether the worker is to stop, and whether it would: a test of `fn` does not.
Times are in nanoseconds.
"""

WORD_BYTES = 8
POSITION_BYTES = 17 * WORD_BYTES
WAITED, WAITED_UNTIL = 3, 4
"""For how long in all it has waited for streams, and until when."""
IS_A_REPEAT, LEASE = 5, 6
"""The node's terms: whether another attempt at the item may count, and until when it may change files."""
TASK, AT_THE_FENCE, HAS_COPIES = 7, 8, 9
"""When the map that has to obey them began, or 0; until when it counts as waiting; whether there is any to undo."""
TRACER, TRACE_FROM, TRACED_UNTIL, HAS_PROGRAMS = 10, 11, 12, 13
"""The tracer's id, and from when it is to follow the worker. While it does: when it will next look at the lease, and
whether a program has been started."""
IS_A_REBUILD = 14
"""Whether the worker is building a live value again, which makes it a repeat. A tracer then keeps the copies."""
IS_UNTOUCHED = 15
"""Whether the task waits for a lease before its first change of any file, so that it could be ended without harm."""
LOST_ITS_MAPS = 16
"""As the first word, of an item whose maps have been made private."""
ONLY_TO_FINISH = -1
"""In place of a lease: the worker is ending, and its item may change only the files that earlier tasks left open."""
NO_ITEM = 0
"""Otherwise the first word is the item's index plus one."""


def new_position() -> memoryview:
    return memoryview(bytearray(POSITION_BYTES)).cast("q")


def waited_s(position: memoryview) -> float:
    return position[WAITED] / 1e9


def item_at(words: bytes) -> int | None:
    position = memoryview(words).cast("q")[0] if len(words) == POSITION_BYTES else NO_ITEM
    return None if position == NO_ITEM else position - 1
