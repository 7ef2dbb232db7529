"""Says which call of the user's code raised an exception."""

import contextlib
import reprlib
import traceback

_PLACE, _UNPICKLED = "_treefold_place", "_treefold_unpickled"
_BRIEF = reprlib.Repr()
_BRIEF.maxstring = _BRIEF.maxother = 200


def merge_place(start: int, middle: int, stop: int) -> str:
    return f"op on the values of items [{start}, {middle}) and [{middle}, {stop})"


def note_place(error: BaseException, place: str) -> None:
    vars(error)[_PLACE] = place


def note_item(error: BaseException, index: int, item: object) -> None:
    note_place(error, f"fn on item {index}")
    vars(error)["item_index"] = index
    show_item(error, item)


def show_item(error: BaseException, item: object) -> None:
    with contextlib.suppress(Exception):
        add_note(error, f"The item is {_BRIEF.repr(item)}.")


def briefly(value: object) -> str:
    try:
        return reprlib.repr(value)
    except ValueError:  # A long integer has no repr.
        return f"<{type(value).__name__}>"


def take_place(error: BaseException) -> str:
    return str(vars(error).pop(_PLACE, ""))


def note_unpickled(error: BaseException) -> None:
    """The class of the object that the outermost code beyond treefold's was working on."""
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    frame = next((each for each in frames if not str(each.f_globals.get("__name__")).startswith("treefold.")), None)
    if frame and frame.f_code.co_argcount and (first := frame.f_locals.get(frame.f_code.co_varnames[0])) is not None:
        vars(error).setdefault(_UNPICKLED, (first if issubclass(type(first), type) else type(first)).__qualname__)


def take_unpickled(error: BaseException) -> str:
    return str(vars(error).pop(_UNPICKLED, ""))


def add_note(error: BaseException, note: str) -> None:
    """Unlike the method, this also works on a frozen dataclass."""
    vars(error)["__notes__"] = [*vars(error).get("__notes__", ()), note]


def show_place(error: BaseException) -> None:
    """For an exception that was raised in the caller's own process."""
    if place := take_place(error):
        add_note(error, f"Raised by {place}.")
