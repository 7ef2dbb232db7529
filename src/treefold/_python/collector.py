"""Runs the cycle collector, holds it off, and cuts the references that it cannot."""

import collections
import contextlib
import ctypes
import gc
import inspect
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

_HEAP_GROWTH, _OBJECT_BYTES = 1.25, 64
_RARE_FULL_COLLECTIONS = 300  # one for so many of the middle generation, which is about two minutes of 1,000 nodes
_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_SUSPENDED = (types.GeneratorType, types.CoroutineType)
_due_at_bytes = 0
_libc = ctypes.CDLL(None)
_IS_WIDE = hasattr(_libc, "mallinfo2")  # Before glibc 2.33 the counts wrap round at 4 GiB.


def instances_of(kind: type) -> list[Any]:
    """It looks through the whole heap."""
    return [each for each in gc.get_objects() if type(each) is kind]


def object_at(address: int) -> Any:
    """None if the collector knows of none there."""
    return next((each for each in gc.get_objects() if id(each) == address), None)


def instances_that(has_kind: Callable[[type], object]) -> list[Any]:
    everything = gc.get_objects()
    kinds = {id(kind) for kind in _types_of(everything) if has_kind(kind)}
    return [each for each in everything if id(type(each)) in kinds]


def closable(is_innermost: Callable[[Any], object]) -> list[Any]:
    """Those objects with a `close` method, after all such that hold them: a text file, then its gzip file."""
    left = instances_that(lambda kind: inspect.getattr_static(kind, "close", None) and kind not in _SUSPENDED)
    found: dict[int, Any] = {}
    layer = [*filter(is_innermost, left)]
    while layer:
        found |= {id(each): each for each in layer}
        inside = layer  # A file's own buffer may refer back to it.
        while inside:
            parts = {id(part) for each in inside for part in fields(each)}
            inside = [each for each in left if id(each) in parts]
            left = [each for each in left if id(each) not in parts]
        layer = [each for each in left if id(each) not in found and any(id(part) in found for part in fields(each))]
    return [*reversed(found.values())]


def compiled_methods_of(objects: list[Any]) -> list[Any]:
    """Those that are bound to one of them."""
    return [each for each in gc.get_referrers(*objects) if issubclass(type(each), types.BuiltinMethodType)]


def is_held_unseen(objects: list[Any], also_seen: object) -> bool:
    """Whether one has more references than the collector finds, as from compiled code. It looks at no frozen object."""
    holders = {id(each): each for each in (*gc.get_referrers(*objects), also_seen, objects)}
    seen = collections.Counter(map(id, gc.get_referents(holders, *holders.values())))
    counts = [*map(sys.getrefcount, objects)]  # Each has one more, as the argument.
    return any(count - 1 > seen[key] for key, count in zip(map(id, objects), counts, strict=True))


def _types_of(objects: list[Any]) -> Iterable[type]:
    return {id(kind): kind for kind in map(type, objects)}.values()


def fields(obj: Any) -> list[Any]:
    direct = gc.get_referents(obj)
    return direct + gc.get_referents(*(each for each in direct if type(each) is dict))


@contextlib.contextmanager
def no_collections() -> Iterator[None]:
    """For pickling and for imports, during which the collector would walk the same live objects again and again.

    Of several threads, only one that found the collector on turns it on again, so it is never left off.
    """
    if not gc.isenabled():
        yield
        return
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def resuming_collections() -> Callable[[], None]:
    """What turns the collector on, if it is on now. Ctrl-C may come just as `no_collections` begins or ends."""
    return gc.enable if gc.isenabled() else lambda: None


def put_off_full_collections() -> Callable[[], None]:
    """Gives what ends that. Young objects are collected as ever, and thresholds that others set meanwhile stay."""
    usual = gc.get_threshold()
    gc.set_threshold(*(rare := (*usual[:2], max(usual[2], _RARE_FULL_COLLECTIONS))))
    return lambda: gc.set_threshold(*usual) if gc.get_threshold() == rare != usual else None


class _MallocCounts(ctypes.Structure):
    _fields_ = (("counts", (ctypes.c_size_t if _IS_WIDE else ctypes.c_uint) * 10),)


_mallinfo = _libc.mallinfo2 if _IS_WIDE else _libc.mallinfo
_mallinfo.restype = _MallocCounts


def _heap_bytes() -> int:
    counts = _mallinfo().counts
    in_mappings, in_the_heap = counts[4], counts[7]
    return int(in_mappings + in_the_heap) + _OBJECT_BYTES * sys.getallocatedblocks()


def collect() -> None:
    global _due_at_bytes
    gc.collect()
    _due_at_bytes = int(_HEAP_GROWTH * _heap_bytes())


def collect_if_due() -> None:
    """Python seldom collects old objects, so each job would leave a model with cycles behind in its worker."""
    if _heap_bytes() > _due_at_bytes:
        collect()


def pause_collections() -> None:
    """For a process of our own, from before its imports until `exempt_all_objects`."""
    gc.disable()


def exempt_all_objects() -> None:
    """For modules, which last. Each collection would walk them, as would the exit, and a fork's would copy them."""
    gc.freeze()
    gc.enable()


def clear_finished_frames() -> None:
    for obj in gc.get_objects():
        if type(obj) is types.FrameType and not obj.f_code.co_flags & _RESUMABLE:
            with contextlib.suppress(RuntimeError):  # It is still running.
                obj.clear()


def likeness(holder: Any) -> tuple[int, ...]:
    """It finds a cell or a dict again without keeping it alive. Neither can have a weak reference."""
    return id(holder), id(type(holder)), *map(id, gc.get_referents(holder))


def empty_holders(likenesses: set[tuple[int, ...]]) -> None:
    ids = {each[0] for each in likenesses}
    for holder in [each for each in gc.get_objects() if id(each) in ids and likeness(each) in likenesses]:
        holder.clear() if type(holder) is dict else delattr(holder, "cell_contents")
