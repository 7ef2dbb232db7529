"""Most values and items are trees: each part that can change is held once, by its parent, and the keys are plain.

A tree needs no copy, no search for shared parts and no check of its keys. Python takes microseconds for each of
those, and C proves a small value to be a tree in a tenth of one.
"""

import functools
import types
from typing import Any

import numpy as np

from treefold._native.kernels import is_a_tree
from treefold._python.objects import ATOMS, CODE, CONSTANTS, is_transparent
from treefold._python.references import count_weak_references
from treefold._values.sharing import ANY_WIDTH

_OPAQUE, _CONSTANT, _OPEN = range(3)


class TreeProver:
    def __init__(self, *, references: int = 1, allows_views: bool = False, allows_code: bool = True) -> None:
        """A root's own parts may have so many `references`.

        Unless it `allows_views`, an array must own its memory. Unless it `allows_code`, a class or a module must be
        among the `left_out`.
        """
        self.left_out: set[int] = set()
        """The ids of the objects that may be shared."""
        self._roles: dict[type, int] = {}
        self._opaque = types.FunctionType if allows_code else CODE  # A closure may hold another part.
        settings = count_weak_references, self.left_out, references, allows_views
        self._is_a_tree = functools.partial(is_a_tree, self._roles, *settings)

    def proves(self, root: Any, widest: int = ANY_WIDTH) -> bool:
        """It does not ask who else holds the root, nor look into collections with more than `widest` entries."""
        while True:
            try:
                return self._is_a_tree(root, widest)
            except KeyError as unknown:  # The walk runs no Python, during which another thread could change the value.
                self._roles[unknown.args[0]] = self._role_of(unknown.args[0])

    def _role_of(self, kind: Any) -> int:
        if issubclass(kind, self._opaque):
            return _OPAQUE
        if kind in ATOMS or issubclass(kind, CONSTANTS):
            return _CONSTANT
        return _OPEN if kind is np.ndarray or is_transparent(kind) else _OPAQUE
