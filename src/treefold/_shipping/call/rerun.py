"""`treefold.rerun`: maps a failed item in the caller, where a debugger can see its frames."""

import functools
import mmap
import warnings
import weakref
from collections.abc import Callable
from types import MethodType
from typing import Any

import numpy as np

from treefold._errors import JobError, RemoteError, WorkerCrashed
from treefold._ops.thread_pools import in_one_thread
from treefold._python.frames import without_our_frames
from treefold._python.listing import in_a_list
from treefold._python.notes import add_note
from treefold._shipping.pack.snapshot import Snapshot, digest_of
from treefold._values.arrays import Array, bases_of
from treefold._values.float_state import default_float_state

_MOST_KEPT_BYTES = 1 << 20
_SAMPLES = 1024


class _Offer(str):
    """The error's note, which holds what `rerun` needs. So that lives as long as the error, and no pickle has it."""

    fn: Callable[[], Any]
    setup: Callable[[], Any] | None
    """Each gives the function, or None if it has been freed."""
    item: Any
    digests: dict[str, bytes]

    def __reduce__(self) -> Any:
        return str, (str(self),)


def rerun(error: BaseException) -> Any:
    """Map the item that raised `error` in this process, so that `pdb.pm()` or `%debug` sees its frames.

    It runs the call's `setup` and then its `fn`, on your own objects. It warns if those have changed since the job
    failed. If the item does not fail here, it warns and gives the value.
    """
    if not isinstance(error, BaseException):
        raise TypeError(f"rerun takes the exception that a call raised, not {type(error).__name__}")
    offers = [note for note in vars(error).get("__notes__", ()) if isinstance(note, _Offer)]
    if not offers:
        raise ValueError(
            f"this {type(error).__name__} has no item to map again. It must have come from fn in a worker, to this "
            "process, in a call with no persisted items or ranks."
        )
    offer = offers[-1]
    fn, setup = offer.fn(), offer.setup and offer.setup()
    if fn is None or (offer.setup and setup is None):
        raise ValueError(
            "the job's fn or setup has been freed: the error of submit or imap keeps none that holds large inputs. "
            "Keep it in a variable, or call it yourself on the item at error.item_index."
        )
    if changed := [name for name, now in _digests(fn, setup, offer.item).items() if now != offer.digests[name]]:
        warnings.warn(f"{' and '.join(changed)} changed after the job failed, so this run may differ", stacklevel=2)

    def work() -> Any:
        if setup:
            setup()
        return fn(offer.item)

    try:
        with default_float_state():
            value = in_one_thread(work)
    except BaseException as raised:
        without_our_frames(raised)
        raise
    warnings.warn("the item did not fail here, so its node or its inputs differed", stacklevel=2)
    return value


def offer_rerun(error: Exception, fn: Any, setup: Any, item: Any, *, is_submitted: bool) -> None:
    """A blocking call's error has the inputs anyway, in its traceback. One that lies in a `Job` must not keep them."""
    if isinstance(error, JobError) and not isinstance(error, RemoteError | WorkerCrashed):
        return  # Only a worker's checks raise it.
    if type(fn) is functools.partial and fn.func is in_a_list:
        fn = fn.args[0]
    if is_submitted and type(item) is np.ndarray and item.base is not None:
        item = item.copy(order="K")  # It may be one row of a large array.
    if type(error).__name__ == "BdbQuit":
        offer = _Offer("A worker has no terminal for a debugger. treefold.rerun(error) stops at the breakpoint here.")
    elif isinstance(error, WorkerCrashed):
        offer = _Offer("treefold.rerun(error) maps the item in this process, which it may crash too.")
    else:
        offer = _Offer("To debug it, treefold.rerun(error) maps the item in this process.")
    hold = _hold_if_small if is_submitted else _hold
    offer.fn, offer.setup, offer.item = hold(fn), None if setup is None else hold(setup), item
    offer.digests = _digests(fn, setup, item)
    add_note(error, offer)


def _hold(function: Any) -> Callable[[], Any]:
    return lambda: function


def _hold_if_small(function: Any) -> Callable[[], Any]:
    """Its globals do not count, since their module keeps them."""
    held = Snapshot(function, is_a_mark=True)
    arrays = (part for each in held.held_arrays() for part in bases_of(each) if isinstance(part, np.ndarray))
    if held.stream_bytes + sum(each.nbytes for each in arrays) <= _MOST_KEPT_BYTES:
        return _hold(function)
    try:
        return weakref.WeakMethod(function) if type(function) is MethodType else weakref.ref(function)
    except TypeError:
        return _hold(None)


def _digests(fn: Any, setup: Any, item: Any) -> dict[str, bytes]:
    parts = {"what fn captures": (fn, setup), "the item": item}
    return {name: Snapshot(part, with_globals=True, is_a_mark=True).digest(_digest) for name, part in parts.items()}


def _digest(array: Array) -> bytes:
    """A file's map or a strided view may be larger than memory. Since this only words a warning, a sample will do."""
    is_read_whole = array.flags.forc and not isinstance(bases_of(array)[-1], mmap.mmap)
    return digest_of(array if is_read_whole else array.flat[:: array.size // _SAMPLES + 1])
