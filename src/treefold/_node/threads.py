"""A pool of threads that makes do with those that the system allows."""

import contextlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

_Result = TypeVar("_Result")


class Threads(ThreadPoolExecutor):
    def __init__(self, most: int, name: str) -> None:
        super().__init__(most, name)
        super().submit(int)  # the first thread starts now

    def submit(self, work: Callable[..., _Result], /, *args: Any, **options: Any) -> Future[_Result]:
        future = Future[_Result]()

        def run() -> None:
            try:
                future.set_result(work(*args, **options))
            except BaseException as error:
                future.set_exception(error)

        with contextlib.suppress(RuntimeError):  # no further thread could start, but the work has been queued
            super().submit(run)
        return future
