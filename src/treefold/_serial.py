"""The reference: the whole tree in the caller's own process."""

import itertools
import warnings
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from treefold._guards.tracing import write_guard
from treefold._libraries.backward import is_recording
from treefold._libraries.shared_steps import follow_hooks
from treefold._ops.arguments import check_arguments
from treefold._ops.bad_items import BadItems, OnError, warning_for
from treefold._ops.fold import Folder
from treefold._ops.initial import NO_INITIAL, empty_result
from treefold._ops.thread_pools import in_one_thread
from treefold._python.iterators import rest_of
from treefold._python.notes import show_place
from treefold._values.float_state import default_float_state


def serial_map_reduce(
    fn: Callable[[Any], Any],
    op: Callable[[Any, Any], Any],
    items: Iterable[Any],
    *,
    initial: Any = NO_INITIAL,
    setup: Callable[[], object] | None = None,
    check_op: bool = True,
    on_error: OnError | None = None,
    scratch: object = False,
) -> Any:
    """Compute in this process the same bits that `map_reduce` gives on nodes of this machine's kind.

    Nothing is pickled, so a debugger can step into `fn` and `op`. It refuses no write, and so ignores `scratch`.
    """
    options = {"initial": initial, "setup": setup, "check_op": check_op, "on_error": on_error}
    if is_recording():  # Packing takes long to import.
        from treefold._shipping.call.gradients import differentiable_sum, tensors_to_differentiate

        if tensors := tensors_to_differentiate(fn, op, options):
            follow_hooks()  # as a worker does once it has torch
            return differentiable_sum(run_serially, tensors, fn, op, items, options)
    return run_serially(fn, op, items, options)


def run_serially(fn: Any, op: Any, items: Iterable[Any], given: Mapping[str, Any]) -> Any:
    if given.get("ranks_per_worker"):
        raise TypeError("a call inside fn or op takes no ranks_per_worker=, since it runs in that worker's process")
    initial, setup, check_op, on_error = (given[name] for name in ("initial", "setup", "check_op", "on_error"))
    check_arguments(fn, op, setup, on_error)
    rest = rest_of(iter(items))
    first = list(itertools.islice(rest, 1))
    if not first:
        return empty_result(initial)
    bad_items = BadItems(on_error) if on_error is not None else None
    folder = Folder(fn, op, initial, check_op, bad_items, guard=write_guard.without_writes)

    def fold() -> Any:
        if setup:
            setup()
        root = folder.fold(itertools.chain(first, rest), 0)
        folder.try_op()
        return root

    try:
        with default_float_state():
            root = in_one_thread(fold)
        if bad_items and bad_items.found:
            warnings.warn(warning_for(bad_items.found), stacklevel=3)
        last_step = Folder(fn, op, guard=write_guard.without_writes)
        root = folder.ownership.without_copied_leaves(folder.ownership.with_originals(root))
        return last_step.finish(last_step.ownership.copy(initial), root)
    except BaseException as error:
        if isinstance(error, KeyboardInterrupt):
            write_guard.lift()
        show_place(error)
        raise
