"""h5py and segyio open files in compiled code. In a worker they raise Python's audit event too.

A file that they open for updating is left out, since it is nearly always an output.
"""

import functools
import importlib
import os
import sys
from collections.abc import Callable
from typing import Any

from treefold._libraries.row import WorkerFacts

_CREATES = os.O_RDWR | os.O_TRUNC


def adapt_h5py(h5py: Any, worker: WorkerFacts) -> None:
    _audit(
        worker,
        h5py.h5f,
        "open",
        lambda flags=h5py.h5f.ACC_RDWR, *_, **__: None if flags & h5py.h5f.ACC_RDWR else os.O_RDONLY,
    )
    _audit(worker, h5py.h5f, "create", lambda *_, **__: _CREATES)
    open_object = h5py.h5o.open

    @functools.wraps(open_object, updated=())
    def audited(*args: Any, **options: Any) -> Any:
        """An object may lie in another file than its parent, behind an external link."""
        found = open_object(*args, **options)
        file = h5py.h5i.get_file_id(found)
        if not file.get_intent() & h5py.h5f.ACC_RDWR and os.path.isfile(file.name):
            sys.audit("open", file.name, None, os.O_RDONLY)
        return found

    h5py.h5o.open = audited


def adapt_segyio(_: Any, worker: WorkerFacts) -> None:
    modes = {"r": os.O_RDONLY, "rb": os.O_RDONLY, "w+": _CREATES}
    _audit(worker, importlib.import_module("segyio._segyio"), "segyiofd", lambda mode=None, *_, **__: modes.get(mode))


def _audit(worker: WorkerFacts, module: Any, name: str, flags_for: Callable[..., int | None]) -> None:
    """The function takes a path first, and `flags_for` its other arguments. A release that lacks it is left alone."""
    if not (original := getattr(module, name, None)):
        return

    @functools.wraps(original, updated=())
    def audited(*args: Any, **options: Any) -> Any:
        if args and isinstance(args[0], str | bytes) and (flags := flags_for(*args[1:], **options)) is not None:
            sys.audit("open", args[0], None, flags)
            if flags == _CREATES:
                worker.before_emptying(args[0])
        return original(*args, **options)

    setattr(module, name, audited)
