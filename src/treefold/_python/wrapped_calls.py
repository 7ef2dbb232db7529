"""What takes the place of a function of `os`."""

import functools
import os
from collections.abc import Callable
from typing import Any


class WrappedCall:
    """An object, because a function would become a method if a class kept it."""

    def __init__(self, function: Callable[..., Any]) -> None:
        functools.update_wrapper(self, function, updated=())
        self.function = function
        for supported in (os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks):
            supported.update([self] * (function in supported))

    def __reduce__(self) -> str | tuple[Any, ...]:
        return self.function.__name__

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        return self.function(*arguments, **options)
