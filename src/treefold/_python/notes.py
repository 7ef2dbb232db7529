"""Says which call of the user's code raised an exception."""

_PLACE = "_treefold_place"


def merge_place(start: int, middle: int, stop: int) -> str:
    return f"op on the values of items [{start}, {middle}) and [{middle}, {stop})"


def note_place(error: BaseException, place: str) -> None:
    vars(error)[_PLACE] = place


def take_place(error: BaseException) -> str:
    return str(vars(error).pop(_PLACE, ""))


def add_note(error: BaseException, note: str) -> None:
    """Unlike the method, this also works on a frozen dataclass."""
    vars(error)["__notes__"] = [*getattr(error, "__notes__", ()), note]


def show_place(error: BaseException) -> None:
    """For an exception that was raised in the caller's own process."""
    if place := take_place(error):
        add_note(error, f"Raised by {place}.")
