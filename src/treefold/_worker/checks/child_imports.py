"""Tells what a Python that `fn` starts is sure to import, so that nodes can compare their builds of that too."""

import ast
import contextlib
import functools
import os
import re
import shutil
import subprocess
import sys
import warnings
from pathlib import Path
from typing import Any

from treefold._pack.packages import top_of

_MAY_CHANGE_ITS_PATH = re.compile(rb"\bsys\.path\b|\bfrom sys import .*\bpath\b|\b(import .*|from )\bsite\b")
"""Such a script may import another copy than the worker sees."""

_commands: set[tuple[str, ...]] = set()
"""Since the last look: the folder that each searches first, and "-c", "-m" or "" with its argument."""


def install() -> None:
    """An audit hook slows all code, so a worker gets it only as it prepares its first program."""
    popen: Any = subprocess.Popen
    get_handles, add_hook = popen._get_handles, functools.cache(lambda: sys.addaudithook(_audit))

    @functools.wraps(get_handles)
    def with_the_hook(*arguments: Any) -> Any:
        add_hook()
        return get_handles(*arguments)

    popen._get_handles = with_the_hook


def take() -> set[str]:
    """The top-level modules that the commands since the last call import outright."""
    found = set[str]()
    while _commands:
        with contextlib.suppress(OSError, SyntaxError, ValueError, RecursionError):
            found |= _imports_of(*_commands.pop())
    return found


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "subprocess.Popen":
        with contextlib.suppress(OSError, TypeError, ValueError, AttributeError):
            _note(*arguments)


def _note(program: Any, command: Any, folder: Any, variables: Any) -> None:
    """Another Python, or another search path, has other packages than the worker can see."""
    if os.path.basename(program := os.fsdecode(program)).startswith("python"):
        is_inherited = variables is None or variables.get("PYTHONPATH") == os.environ.get("PYTHONPATH")
        path = os.pathsep.join(os.get_exec_path(variables))
        if is_inherited and os.path.dirname(shutil.which(program, path=path) or "") == os.path.dirname(sys.executable):
            first, second, *_ = *(os.fsdecode(word) for word in command[1:4] if word not in ("-u", "-B")), ""
            folder = os.path.abspath(os.fsdecode(folder or "."))
            if first in ("-c", "-m"):
                _commands.add((folder, first, second))
            elif first.endswith(".py"):
                _commands.add((os.path.dirname(script := os.path.join(folder, first)), "", script))


def _imports_of(folder: str, option: str, argument: str) -> set[str]:
    """Only those at the top level, since one in a block may never run."""
    names = [argument] if option == "-m" else []
    if not names:
        text = os.fsencode(argument) if option else Path(argument).read_bytes()
        if _MAY_CHANGE_ITS_PATH.search(text):
            return set()
        with warnings.catch_warnings(action="ignore"):
            statements = ast.parse(text).body
        names += (alias.name for each in statements if isinstance(each, ast.Import) for alias in each.names)
        names += (each.module or "" for each in statements if isinstance(each, ast.ImportFrom) and not each.level)
    tops = {*map(top_of, names)} - sys.stdlib_module_names
    return {top for top in tops if not (Path(folder, top).exists() or Path(folder, f"{top}.py").exists())}
