"""The states of the caller's objects at one moment. One that comes back with that state is itself, whatever the
caller has done to it since."""

import contextlib
import enum
import marshal
from collections.abc import Iterable
from typing import Any

import numpy as np
from blake3 import blake3

from treefold._libraries.table import gpu_mark
from treefold._python.collector import no_collections
from treefold._python.objects import CODE
from treefold._python.reductions import Reduced
from treefold._shipping.pack.identity import Originals, ResultPickler
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.snapshot import digest_of
from treefold._values.arrays import memory_order
from treefold._values.sameness import without_traces_of_reads

_WRITTEN_OUT = frozenset({int, float, complex, bool, str, bytes, type(None)})


class EarlierStates:
    """It keeps a digest of each. The user's objects count in their holders' by identity alone."""

    def __init__(self, objects: Iterable[Any]) -> None:
        """They must outlive it."""
        objects = [each for each in objects if not issubclass(type(each), (*CODE, float))]
        self._ids = {*map(id, objects)}
        self._digests: dict[int, Any] = {}
        kinds = {*map(type, objects)}
        self._users_kinds = {kind for kind in kinds if kind is object or not is_library_module(kind.__module__)}
        walk = _Walk(self)
        with no_collections():
            for each in objects:
                with contextlib.suppress(Exception):  # It is then itself only while it stays as it is.
                    self._digests[id(each)] = walk.of_state(each)

    def had(self, obj: Any, state: Reduced) -> bool:
        with contextlib.suppress(Exception):
            return bool(self._digests[id(obj)] == _Walk(self).of_parts(state))
        return False

    def name_of(self, obj: Any) -> Any:
        """What stands for it in another's digest, or None."""
        is_users = type(obj) in self._users_kinds and id(obj) in self._ids
        return [id(obj)] if is_users or issubclass(type(obj), (*CODE, enum.Enum)) else self._digests.get(id(obj))


class _Walk:
    """What many objects share is digested once."""

    def __init__(self, states: EarlierStates) -> None:
        self._states, self._pickler = states, ResultPickler(Originals())
        self._seen: dict[int, tuple[Any, Any]] = {}

    def of_parts(self, parts: Iterable[Any], kind: type = Reduced) -> tuple[bytes]:
        names = [each if type(each) in _WRITTEN_OUT else self._name_of(each) for each in parts]
        if kind in (set, frozenset):
            names = sorted(map(repr, names))
        # Later versions of `marshal` tell equal strings apart.
        return (blake3(marshal.dumps((id(kind), names), 2)).digest(16),)

    def of_state(self, obj: Any) -> Any:
        if (kind := type(obj)) in (list, tuple, set, frozenset):
            return self.of_parts(obj, kind)
        if kind is dict:
            return self.of_parts([*obj, *obj.values()], kind)
        if (essence := without_traces_of_reads(obj)) is not None:
            return self.of_parts([essence], kind)
        if kind is np.ndarray and obj.dtype.names:  # The bytes between fields are arbitrary.
            return self.of_parts([str(obj.dtype), *(obj[name] for name in obj.dtype.names)], kind)
        if kind is np.ndarray and not obj.dtype.hasobject:
            order = [axis for axis in memory_order(obj) or range(obj.ndim) if obj.shape[axis] > 1]
            return self.of_parts((obj.dtype, *obj.shape, *order, digest_of(obj)), kind)
        if mark := gpu_mark(obj):
            return self.of_parts([mark], kind)
        return self.of_parts(reduction) if (reduction := self._pickler.reduction(obj)) else [id(obj)]

    def _name_of(self, obj: Any) -> Any:
        if name := self._states.name_of(obj):
            return name
        if id(obj) not in self._seen:
            self._seen[id(obj)] = [], obj  # It may hold itself.
            try:
                self._seen[id(obj)] = self.of_state(obj), obj
            except Exception:
                self._seen[id(obj)] = [id(obj)], obj
        return self._seen[id(obj)][0]
