"""Steps of a graph that several items share, as through a cache. A loop takes one once, with the sum of their seeds.

Here each item takes it. That is the same for torch's own steps, which are linear, but need not be for the user's.
"""

import functools
import sys
import weakref
from collections.abc import Iterable
from typing import Any

from treefold._errors import NotSerializable

_HOOKS, _MARK = "treefold.hooks", "treefold.mark"


class _Mark:
    """It lives as long as its node."""


@functools.cache
def follow_hooks() -> None:
    """A node does not show its tensors' hooks, so from now on each is noted there."""
    tensors = sys.modules["torch"].Tensor
    register = tensors.register_hook

    @functools.wraps(register)
    def register_hook(self: Any, hook: Any) -> Any:
        handle = register(self, hook)
        if self.grad_fn is not None and self._backward_hooks is not None:
            self.grad_fn.metadata.setdefault(_HOOKS, []).append(weakref.ref(self._backward_hooks))
        return handle

    tensors.register_hook = register_hook


def mark_users_steps(nodes: Iterable[Any]) -> list[weakref.ref[_Mark]]:
    """Those of one item's graph. It raises if an earlier graph had one of them."""
    function, marks = sys.modules["torch"].autograd.function.BackwardCFunction, []
    for node in nodes:
        if isinstance(node, function) or any(each() for each in node.metadata.get(_HOOKS, ())):
            if node.metadata.setdefault(_MARK, mark := _Mark()) is not mark:
                raise NotSerializable(
                    "items share a tensor whose graph has a hook or a `Function`, as through a cache. A loop would run "
                    "that once, on the sum of their gradients. Compute the tensor before the call, and capture it."
                )
            marks.append(weakref.ref(mark))
    return marks
