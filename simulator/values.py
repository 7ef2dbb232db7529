"""The job that every simulation runs, and its right answer. This shares no code with the engine."""


class Violation(Exception):
    """The engine has broken a promise."""


def op(left: int, right: int) -> int:
    """Neither commutative nor associative, so a drop, a repeat, a swap or a regrouping changes the answer."""
    return hash((left, right))


def reference(salt: int, start: int, stop: int) -> int:
    if stop - start == 1:
        return hash((salt, start, 0))
    half = 1
    while 2 * half < stop - start:
        half *= 2
    return op(reference(salt, start, start + half), reference(salt, start + half, stop))
