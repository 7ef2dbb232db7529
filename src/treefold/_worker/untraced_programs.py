"""Where `ptrace` is forbidden, nothing shows what a program or a fork reads. It may be any file of the folder."""

import contextlib
import os
import re
import sys
from collections.abc import Iterator
from typing import Any

from treefold._pack.packages import is_library_module, top_of
from treefold._pack.working_folder import Look
from treefold._python.frames import callers

MOST_ENTRIES, MOST_BYTES = 1000, 1 << 30
EVENTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "os.exec", "os.fork", "os.symlink"})


def may_read(folder: str, event: str, arguments: tuple[Any, ...]) -> bool:
    """A library's own program, such as a compiler, counts only if its command names something there."""
    command = arguments[event not in ("os.system", "os.symlink")] if arguments else ()
    texts = [*map(os.fsdecode, command if isinstance(command, list | tuple) else [command])]
    words = {word for text in texts for word in (text, *re.split(r"[\s=<>;&|'\"]+", text)) if word}
    start = os.path.abspath(os.fsdecode((event == "subprocess.Popen" and arguments[2]) or "."))
    paths = (os.path.join(start, word) for word in words if folder != "/" or not os.path.isabs(word))
    if any(_is_in(each, folder) and (os.path.lexists(each) or not _is_in(start, folder)) for each in paths):
        return True
    if event == "os.symlink" or not _is_in(start, folder):
        return False
    outside = (name for name, _ in callers() if top_of(name) not in {*sys.stdlib_module_names, "treefold"})
    return event == "os.fork" or not is_library_module(next(outside, ""))


def _is_in(path: str, folder: str) -> bool:
    return os.path.abspath(path) == folder or os.path.abspath(path).startswith(f"{folder}/")


def all_looks(folder: str, not_ours: list[str]) -> Iterator[tuple[str, Look]]:
    """Hidden folders are libraries' own, as `.git` is."""
    for place, folders, names in os.walk(folder, followlinks=True):
        folders[:] = [each for each in folders if is_shown(each) and os.path.join(place, each) not in not_ours]
        yield place, "list"
        yield from ((os.path.join(place, name), "read") for name in names)


def is_shown(name: str) -> bool:
    return not name.startswith((".", "__pycache__"))


def is_too_much(looks: list[tuple[str, Look]]) -> bool:
    nbytes = 0
    for path, _ in looks:
        with contextlib.suppress(OSError):
            nbytes += os.path.getsize(path)
    return len(looks) > MOST_ENTRIES or nbytes > MOST_BYTES
