"""`treefold status --watch`."""

import shutil
import sys
import time
from collections.abc import Callable
from typing import NoReturn

REFRESH_S = 2.0
_CLEAR = "\x1b[H\x1b[J"


def watch(look: Callable[[], str], *, is_json: bool) -> NoReturn:
    """A terminal shows as much of the latest as fits. Anything else gets one after another."""
    while True:
        text = look() if is_json else f"{time.strftime('%F %T')}\n\n{look()}\n"
        if sys.stdout.isatty() and not is_json:
            text = _CLEAR + _fitted(text.splitlines(), *shutil.get_terminal_size())
        print(text, flush=True)
        time.sleep(REFRESH_S)


def _fitted(lines: list[str], columns: int, rows: int) -> str:
    """The longest tables lose rows first, and keep their last, so hundreds of nodes do not push out the jobs."""
    tables = [each.split("\n") for each in "\n".join(lines).split("\n\n")]
    most = max(map(len, tables))
    while most > 3 and sum(min(len(each), most) + 1 for each in tables) > rows:
        most -= 1
    for each in tables:
        if len(each) > most:
            each[most - 2 : -1] = [f"({len(each) - most + 1:,} more)"]
    return "\n\n".join("\n".join(line[:columns] for line in each) for each in tables)
