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
    """Not by an audit hook, which would slow all code."""
    popen: Any = subprocess.Popen
    execute = popen._execute_child

    @functools.wraps(execute)
    def note_and_execute(process: Any, command: Any, program: Any, *rest: Any, **options: Any) -> Any:
        with contextlib.suppress(OSError, LookupError, TypeError, ValueError, AttributeError):
            folder, variables = rest[3:5]
            _note(program or command[0], command, folder, variables)
        return execute(process, command, program, *rest, **options)

    popen._execute_child = note_and_execute


def take() -> set[str]:
    """The top-level modules that the commands since the last call import outright."""
    found = set[str]()
    while _commands:
        with contextlib.suppress(OSError, SyntaxError, ValueError, RecursionError):
            found |= _imports_of(*_commands.pop())
    return found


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
