"""Where a job's progress goes: to a bar, to lines in a log, to the caller's function, or nowhere."""

import contextlib
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING

from treefold._report.lines import Lines
from treefold._report.model import Progress
from treefold._system.under_run import is_under_run

if TYPE_CHECKING:
    from treefold._report.bar import Bar

Sink = Callable[[Progress], None]

_A_MOMENT_S = 1.0
_open_bars: "list[Bar]" = []


def progress_sink(progress: bool | Sink | None, name: str = "") -> AbstractContextManager[Sink | None]:
    """True shows it at once. None does after a moment, if someone is there to see it or `treefold run` keeps a log."""
    if callable(progress):
        return contextlib.nullcontext(progress)
    if not isinstance(progress, bool | None):
        raise TypeError(f"progress must be True, False, None or a function, not {progress!r}")
    if progress is False:
        return contextlib.nullcontext()
    if _is_watched():
        return _BarAfter(0.0 if progress else _A_MOMENT_S)
    return contextlib.nullcontext(Lines(name, at_once=bool(progress)).show if progress or is_under_run() else None)


def bars_hidden() -> AbstractContextManager[None]:
    """Take the bars off the screen while other text is written."""
    for bar in _open_bars.copy():
        return bar.hidden()
    return contextlib.nullcontext()


class _BarAfter:
    """Not a generator, which would assign to the traceback of the user's exception, and that may be frozen."""

    def __init__(self, delay_s: float) -> None:
        self._delay_s, self._is_finished = delay_s, False
        self._bar: Bar | None = None

    def __enter__(self) -> Sink:
        return self._show

    def __exit__(self, *_: object) -> None:
        self._is_finished = True
        if self._bar is not None:
            with contextlib.suppress(ValueError):  # Ctrl-C came before it was listed
                _open_bars.remove(self._bar)
            self._bar.close()

    def _show(self, progress: Progress) -> None:
        if self._is_finished:
            return
        if self._bar is None:
            if progress.elapsed_s < self._delay_s or (self._delay_s and progress.phase == "done"):
                return
            from treefold._report.bar import Bar  # importing tqdm takes longer than a small job

            self._bar = Bar(progress)
            _open_bars.append(self._bar)
        self._bar.show(progress)


def _is_watched() -> bool:
    if type(sys.stderr).__module__.startswith("ipykernel."):
        return True
    return sys.stderr is not None and hasattr(sys.stderr, "isatty") and sys.stderr.isatty()
