"""Whether a call may take over a Zarr array that has another's mark. That call may be dead, or only paused.

One that has a lock, or whose writes are conditional, can do no harm as it wakes. Any other says so in its mark.
"""

from typing import NoReturn

from treefold._stores.out.target import MARK

UNFENCED = " with no lock"
"""The end of such a mark."""
_REMEDY = f"Once its process has ended, run `del array.attrs[{MARK!r}]` and call again."
ended: set[str] = set()
"""The marks that this process's failed calls may have left. They have no write on its way."""


def storing(digest: str) -> str:
    """The end of the mark of a call whose writes are conditional. Another that stores the same can lose nothing."""
    return f" storing {digest}"


def refuse_an_unchanged_chunk(name: str) -> NoReturn:
    raise ValueError(
        f"another call has begun to write another result to {name}, and this one leaves a chunk as it was. If that "
        f"call is only paused, it would overwrite the chunk as it wakes. {_REMEDY}"
    )


def refuse_unless_safe(mark: object, name: str) -> None:
    if isinstance(mark, str) and mark.endswith(UNFENCED) and mark not in ended:
        raise ValueError(
            f"another call has begun to write to {name}, in a store that has neither locks nor conditional writes. If "
            f"it is only paused, it would overwrite this result as it wakes. {_REMEDY}"
        )
