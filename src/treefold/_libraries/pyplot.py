"""pyplot's open figures are the caller's own. An item that would draw on one is refused."""

import functools
import sys
from collections.abc import Callable
from typing import Any

from treefold._errors import ImpureFunction
from treefold._libraries.row import WorkerFacts


def open_figures() -> list[int | str]:
    """Their numbers and labels."""
    pyplot: Any = sys.modules.get("matplotlib.pyplot")
    return [*pyplot.get_fignums(), *filter(None, pyplot.get_figlabels())] if hasattr(pyplot, "get_figlabels") else []


def adapt_pyplot(pyplot: Any, worker: WorkerFacts) -> None:
    adapted = _Adapted(pyplot, worker.callers_figures)
    for name in _Adapted.NAMES:
        setattr(pyplot, name, functools.wraps(getattr(pyplot, name))(_as_a_function(getattr(adapted, name))))


def _as_a_function(method: Callable[..., Any]) -> Callable[..., Any]:
    return lambda *arguments, **keywords: method(*arguments, **keywords)


class _Adapted:
    NAMES = ("figure", "gcf", "close", "get_fignums")

    def __init__(self, pyplot: Any, callers: Callable[[], list[int | str]]) -> None:
        self._plain = {name: getattr(pyplot, name) for name in self.NAMES}
        self._open, self._callers, self._depth = pyplot._pylab_helpers.Gcf, callers, 0

    def _call(self, name: str, /, *arguments: Any, **keywords: Any) -> Any:
        self._depth += 1
        try:
            return self._plain[name](*arguments, **keywords)
        finally:
            self._depth -= 1

    def figure(self, num: Any = None, *arguments: Any, **keywords: Any) -> Any:
        if num in self._callers() and num not in self._open.figs:
            raise _refusal(f"figure {num!r}")
        return self._call("figure", num, *arguments, **keywords)

    def gcf(self) -> Any:
        if self._callers() and not self._open.figs:
            raise _refusal("current figure")
        return self._call("gcf")

    def close(self, fig: Any = None) -> None:
        """In a loop that would close the script's too."""
        callers = self._callers()
        callers[:] = [] if fig == "all" else [each for each in callers if each != fig]
        self._call("close", fig)

    def get_fignums(self) -> list[int]:
        """pandas asks this, to draw on the current figure if there is one."""
        callers = [] if self._depth else [each for each in self._callers() if isinstance(each, int)]
        return sorted({*self._plain["get_fignums"](), *callers})


def _refusal(figure: str) -> ImpureFunction:
    return ImpureFunction(
        f"fn uses pyplot's {figure}, which is open in your own process and stays there. Begin each item with "
        "`plt.figure()`, or call `plt.close('all')` before the job. To fill one figure, return the data."
    )
