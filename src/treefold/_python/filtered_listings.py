"""Leaves names out of what `os.listdir` and `os.scandir` give the program, and so out of its globs and walks."""

import functools
import os
import sys
from collections.abc import Callable
from typing import Any, Self

from treefold._python.frames import callers
from treefold._python.users_code import is_users_source
from treefold._python.wrapped_calls import WrappedCall

Filter = Callable[[str], Callable[[str], bool] | None]
"""For a folder: which names to leave out, if any."""


@functools.cache
def filter_listings(left_out_of: Filter) -> None:
    """For good, and also where the program has imported those functions by name."""
    files = {each: vars(each).get("__file__") for each in sys.modules.copy().values() if type(each) is type(os)}
    spaces = [vars(os), *(vars(each) for each, file in files.items() if type(file) is str and is_users_source(file))]
    globber = getattr(sys.modules.get("glob"), "_StringGlobber", None)  # pathlib's, since Python 3.13
    for function in (os.listdir, os.scandir):
        wrapper = _Listing(function, left_out_of)
        for space in spaces:
            space.update({name: wrapper for name, value in space.copy().items() if value is function})
        if globber and getattr(globber, "scandir", None) is function:
            globber.scandir = wrapper


class _Listing(WrappedCall):
    def __init__(self, function: Callable[..., Any], left_out_of: Filter) -> None:
        super().__init__(function)
        self._left_out_of = left_out_of

    def __reduce__(self) -> tuple[Any, ...]:
        return min, ([self.function],)  # Another process gets the plain function.

    def __call__(self, path: Any = None) -> Any:
        """A listing by descriptor is whole, so that `shutil.rmtree` works."""
        found = self.function(path)
        if isinstance(path, int) or next(callers(), ("",))[0].startswith("treefold."):
            return found
        if not (is_left_out := self._left_out_of(os.fsdecode("." if path is None else path))):
            return found
        if isinstance(found, list):
            return [name for name in found if not is_left_out(os.fsdecode(name))]
        return _Entries(found, is_left_out)


class _Entries:
    def __init__(self, entries: Any, is_left_out: Callable[[str], bool]) -> None:
        self._kept, self.close = (each for each in entries if not is_left_out(os.fsdecode(each.name))), entries.close

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        return next(self._kept)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
