"""The loader's side of the check that a node has the caller's files, which is in `_guards/checks/looks`."""

import contextlib
import threading
from collections.abc import Iterator
from typing import NoReturn

from treefold._errors import EnvironmentMismatch
from treefold._shipping.loading.guard import guards
from treefold._system.lifetimes import Lifetime, State


class OtherFiles(EnvironmentMismatch):
    """This node has to sit the job out."""


class _Thread(threading.local, State):
    lifetime = Lifetime.WORKER
    is_unnoticed = False


this_thread = _Thread()


@contextlib.contextmanager
def unnoticed() -> Iterator[None]:
    """For treefold's own looks at files, which are not the job's."""
    before, this_thread.is_unnoticed = this_thread.is_unnoticed, True
    try:
        yield
    finally:
        this_thread.is_unnoticed = before


def refuse(difference: str) -> NoReturn:
    guards.on_other_files(difference)
    raise OtherFiles(difference)
