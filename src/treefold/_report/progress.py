"""Where a job's progress goes: to a bar, to the caller's function, or nowhere."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING

from treefold._report.model import Progress

if TYPE_CHECKING:
    from treefold._report.bar import Bar

Sink = Callable[[Progress], None]

_A_MOMENT_S = 1.0
_open_bars: "list[Bar]" = []


def progress_sink(progress: bool | Sink | None) -> AbstractContextManager[Sink | None]:
    """True is a bar at once. None is a bar after a moment, if someone is there to see it."""
    if callable(progress):
        return contextlib.nullcontext(progress)
    if progress is None:
        return _bar_after(_A_MOMENT_S) if _is_watched() else contextlib.nullcontext()
    if not isinstance(progress, bool):
        raise TypeError(f"progress must be True, False, None or a function, not {progress!r}")
    return _bar_after(0.0) if progress else contextlib.nullcontext()


def bars_hidden() -> AbstractContextManager[None]:
    """Take the bars off the screen while other text is written."""
    for bar in _open_bars.copy():
        return bar.hidden()
    return contextlib.nullcontext()


@contextlib.contextmanager
def _bar_after(delay_s: float) -> Iterator[Sink]:
    bar: Bar | None = None
    finished = False

    def show(progress: Progress) -> None:
        nonlocal bar
        if finished:
            return
        if bar is None:
            if progress.elapsed_s < delay_s or (delay_s and progress.phase == "done"):
                return
            from treefold._report.bar import Bar  # importing tqdm takes longer than a small job

            bar = Bar(progress)
            _open_bars.append(bar)
        bar.show(progress)

    try:
        yield show
    finally:
        finished = True
        if bar is not None:
            _open_bars.remove(bar)
            bar.close()


def _is_watched() -> bool:
    if type(sys.stderr).__module__.startswith("ipykernel."):
        return True
    return sys.stderr is not None and hasattr(sys.stderr, "isatty") and sys.stderr.isatty()
