"""A worker's warnings travel as log records, since only the caller knows whether it shows or records them."""

import logging
import warnings
from collections.abc import Callable, Iterator
from typing import Any

from treefold._report.transcript import Passage

RECORD = "warnings.showwarning()"  # a name that no logger has


def forward(send: Callable[[logging.LogRecord], None]) -> None:
    """In a worker. The filters have travelled, so these have passed them."""
    show = warnings.showwarning

    def send_it(message: Any, category: type[Warning], filename: str, lineno: int, *rest: Any, **options: Any) -> None:
        if any(rest) or any(options.values()):  # It is meant for a file.
            return show(message, category, filename, lineno, *rest, **options)
        record = logging.LogRecord(RECORD, logging.WARNING, filename, lineno, str(message), None, None)
        vars(record).update(warning=message, kinds=[*map(_name_of, category.__mro__)])
        return send(record)

    warnings.showwarning = send_it


def show(record: logging.LogRecord, print_it: Callable[[str], None], passage: Passage) -> None:
    """In the caller. A category that only workers have imported gives way to its nearest base."""
    known, warning = {_name_of(each): each for each in _kinds_from(Warning)}, vars(record)["warning"]
    if not isinstance(warning, Warning):
        kind = next((known[name] for name in vars(record)["kinds"] if name in known), Warning)
        warning = Warning.__new__(kind, record.msg)
    arguments = warning, type(warning), record.pathname, record.lineno
    hooks = warnings.showwarning, vars(warnings)["_showwarnmsg_impl"]  # `record=True` replaces the second.
    if all(getattr(each, "__module__", None) in ("warnings", "_py_warnings") for each in hooks):
        print_it(warnings.formatwarning(*arguments))
    elif passage.enters(hooks):
        warnings.showwarning(*arguments, None, None)


def _name_of(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"


def _kinds_from(kind: type[Warning]) -> Iterator[type[Warning]]:
    yield kind
    for each in kind.__subclasses__():
        yield from _kinds_from(each)
