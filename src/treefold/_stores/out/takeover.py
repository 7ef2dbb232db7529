"""Whether a call may take over a Zarr array that has another's mark. That call may be dead, or only paused.

One that has a lock, or whose writes are conditional, can do no harm as it wakes. Any other says so in its mark.
"""

from treefold._stores.out.target import MARK

UNFENCED = " with no lock"
"""The end of such a mark."""
ended: set[str] = set()
"""The marks that this process's failed calls may have left. They have no write on its way."""


def refuse_unless_safe(mark: object, name: str) -> None:
    if isinstance(mark, str) and mark.endswith(UNFENCED) and mark not in ended:
        raise ValueError(
            f"another call has begun to write to {name}, in a store that has neither locks nor conditional writes. If "
            "it is only paused, it would overwrite this result as it wakes. Once its process has ended, run "
            f"`del array.attrs[{MARK!r}]` and call again."
        )
