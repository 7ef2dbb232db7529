"""`op` may not change what one value holds in two places.

A loop may add each place to a total of its own. A tree adds to the values themselves, and so twice to that.
"""

from typing import Any

from treefold._errors import NotAssociative
from treefold._ops.gathering import Gathering, only_gathers
from treefold._values.in_place import Op
from treefold._values.sharing import Sharing, state_of

SHARING_REMEDY = (
    "Return a copy from fn, as in `image, image[200].copy()`. If op changes it only once, and both places should show "
    "that, pass check_op=False."
)


class HeldTwice:
    def __init__(self, op: Op, gathering: Gathering | None) -> None:
        self._op, self._gathering = op, gathering
        self.starts: set[int] = set()
        """The first items of the partials that may have such parts from their leaves. No others are searched."""

    def merge(self, start: int, middle: int, left: Any, right: Any) -> Any:
        """`op`, for partials that begin at `start` and `middle`."""
        operands = [each for first, each in ((start, left), (middle, right)) if first in self.starts]
        self.starts.discard(middle)
        self.starts.add(start)
        if only_gathers(self._gathering, left) and only_gathers(self._gathering, right):
            return self._op(left, right)
        states = [(part, state_of(part)) for each in operands for part in Sharing(each).parts()]
        if not states:
            self.starts.remove(start)
        value = self._op(left, right)
        for part, state in states:
            if state_of(part) != state:
                raise NotAssociative(
                    f"op changes what one value holds in two places (a {type(part).__name__}, or views of its memory), "
                    f"so its result depends on how the values are grouped. {SHARING_REMEDY}"
                )
        return value
