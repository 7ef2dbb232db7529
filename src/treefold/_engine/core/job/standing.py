"""Why a job may not count on a node, and what follows from each reason. A node with none is live."""

from enum import Enum, auto
from typing import Literal, NamedTuple


class Cause(Enum):
    """Of several, the first is the one that the report gives."""

    UNFIT = auto()
    LEFT = auto()
    FAILED = auto()
    SICK = auto()
    MERGES_FAIL = auto()
    STALLED = auto()
    NO_DATA = auto()
    SLOW_LINK = auto()
    NO_INPUTS = auto()
    FLAPPING = auto()
    GONE = auto()
    RESTARTING = auto()
    UNSTOPPABLE = auto()
    SILENT = auto()
    OUTDATED = auto()
    UNLIKE = auto()
    LEAVING = auto()
    WAITING = auto()

    __hash__ = object.__hash__  # that of `Enum` is Python code, and every status looks several up


Outcome = Literal["ok", "lost", "left", "sat out"]


class Terms(NamedTuple):
    outcome: Outcome
    answers: bool
    """If so, its items are taken away, and go to others once it has stopped them. If not, others begin at once."""
    recallable: bool
    """It is only set aside for better nodes, and gets work again when none is left."""
    note: str
    note_once_over: str = ""


TERMS = {
    Cause.UNFIT: Terms("sat out", False, False, "{}"),
    Cause.FAILED: Terms("sat out", True, False, "{}"),
    Cause.SICK: Terms("sat out", True, True, "items that succeed elsewhere fail there: {}"),
    Cause.MERGES_FAIL: Terms("sat out", True, True, "{}"),
    Cause.STALLED: Terms("sat out", True, True, "its own add or write made no headway for {}, as on a hung disk"),
    Cause.SLOW_LINK: Terms("sat out", True, True, "its link carried only {}, so its items were mapped again"),
    Cause.NO_INPUTS: Terms("sat out", True, True, "it still lacked the inputs {} after others had run out of work"),
    Cause.GONE: Terms("lost", False, False, "it stopped or restarted"),
    Cause.NO_DATA: Terms("lost", True, True, "it answered, but moved no data", "it moved no data for a while"),
    Cause.FLAPPING: Terms("lost", True, True, "it kept going silent", "it kept going silent for a while"),
    Cause.RESTARTING: Terms("lost", True, True, "it kept restarting", "it had kept restarting"),
    Cause.UNSTOPPABLE: Terms("lost", True, False, "a worker could not be stopped", "a worker was slow to stop"),
    Cause.SILENT: Terms("lost", False, False, "it went silent{}", "it was silent for a while"),
    Cause.OUTDATED: Terms("lost", True, False, "a repair rewrote its items' files", "it was silent during a repair"),
    Cause.UNLIKE: Terms("sat out", True, False, "{}"),
    # Its pieces still count, and it keeps the items that it has begun. See `handover`.
    Cause.LEAVING: Terms("ok", True, False, "it was leaving"),
    Cause.LEFT: Terms("left", True, False, "it was told to leave{}"),
    Cause.WAITING: Terms("ok", True, False, ""),
}
