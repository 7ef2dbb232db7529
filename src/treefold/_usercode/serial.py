"""The reference: the whole tree in the caller's own process."""

import itertools
from collections.abc import Callable, Iterable
from typing import Any

from treefold._usercode.failure import show_place
from treefold._usercode.floats import default_float_state
from treefold._usercode.fold import Folder
from treefold._usercode.initial import NO_INITIAL, empty_result, final_result, initial_types
from treefold._usercode.threads import one_thread, pool_count

__all__ = ["NO_INITIAL", "check_arguments", "serial_map_reduce"]


class _NewThreadPool(Exception):
    """The first item imported a library whose thread pool was not limited."""


def serial_map_reduce(
    fn: Callable[[Any], Any], op: Callable[[Any, Any], Any], items: Iterable[Any], *, initial: Any = NO_INITIAL
) -> Any:
    """Compute in this process the same bits that `map_reduce` gives on any cluster.

    Nothing is pickled, so a debugger can step into `fn` and `op`.
    """
    check_arguments(fn, op)
    rest = iter(items)
    first = list(itertools.islice(rest, 1))
    if not first:
        return empty_result(initial)
    folder = Folder(fn, op, initial_types(op, initial))

    def stop_if_pools_grow(known: int) -> Iterable[Any]:
        if pool_count() > known:
            raise _NewThreadPool
        yield from ()

    try:
        while True:
            try:
                with default_float_state(), one_thread():
                    root = folder.fold(itertools.chain(first, stop_if_pools_grow(pool_count()), rest), 0)
            except _NewThreadPool:
                continue
            return final_result(op, initial, root)
    except BaseException as error:
        show_place(error)
        raise


def check_arguments(fn: object, op: object) -> None:
    for name, function in (("fn", fn), ("op", op)):
        if not callable(function):
            raise TypeError(f"{name} must be callable, not {type(function).__name__}; the order is (fn, op, items)")
