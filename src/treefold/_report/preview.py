"""What `job.peek()` gives, and a part of what `read_checkpoint` does."""

from dataclasses import dataclass
from typing import Any, NoReturn


@dataclass(frozen=True)
class Preview:
    preview: Any
    """`op` over the items of `ranges` in their order, without `initial`. It is not grouped as the tree is."""
    ranges: list[range]
    """The indices of the items in it. For `accumulate`, each block counts as one."""
    count: int
    """How many items the job has."""
    bad_items: dict[int, str]
    """Those of its items whose values `on_error` gave, each with its error."""

    def __array__(self, *_: object, **__: object) -> NoReturn:
        raise TypeError(f"a {type(self).__name__} is no result. For a look at the items so far, use its .preview")
