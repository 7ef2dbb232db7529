"""pandas and numexpr look an expression's words up in the globals of the function that calls them."""

import inspect
import re
import sys
from typing import Any

from treefold._libraries.row import WorkerFacts


def adapt_pandas(_: Any, worker: WorkerFacts) -> None:
    """It copies the globals before it parses. A frame's own methods look there only for words with an `@`."""
    module: Any = sys.modules.get("pandas.core.computation.eval")
    if check := getattr(module, "_check_for_locals", None):

        def fetch_and_check(text: str, level: int, *rest: Any) -> Any:
            worker.fetch_globals(re.findall(r"@(\w+)" if level else r"\w+", text))
            return check(text, level, *rest)

        module._check_for_locals = fetch_and_check


def adapt_numexpr(numexpr: Any, worker: WorkerFacts) -> None:
    look_up = numexpr.necompiler.getArguments

    def fetch_and_look_up(names: Any, local_dict: Any = None, global_dict: Any = None, _frame_depth: int = 2) -> Any:
        worker.fetch_globals(name for name in names if name not in (local_dict or ()))
        return look_up(names, local_dict, global_dict, _frame_depth + 1)

    if [*inspect.signature(look_up).parameters] == [*inspect.signature(fetch_and_look_up).parameters]:
        numexpr.necompiler.getArguments = fetch_and_look_up
