"""Notes the commands that `fn` starts, and what a Python among them imports, so that nodes can compare those."""

import ast
import contextlib
import functools
import os
import posix
import re
import shlex
import shutil
import subprocess
import sys
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from treefold._guards.checks import program_builds, run_paths
from treefold._shipping.loading.guard import Guard
from treefold._shipping.pack.packages import top_of
from treefold._system.lifetimes import Lifetime

_MAY_CHANGE_ITS_PATH = re.compile(rb"\bsys\.path\b|\bfrom sys import .*\bpath\b|\b(import .*|from )\bsite\b")
"""Such a script may import another copy than the worker sees."""

_BAD_COMMANDS = (OSError, LookupError, TypeError, ValueError, AttributeError)


class ChildCommands(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.commands: set[tuple[str, ...]] = set()
        """Since the last look: the folder that each searches first, and "-c", "-m" or "" with its argument."""

    def install(self) -> None:
        """Not by an audit hook, which would slow all code."""
        popen: Any = subprocess.Popen
        execute, system = popen._execute_child, os.system

        @functools.wraps(execute)
        def note_and_execute(process: Any, command: Any, program: Any, *rest: Any, **options: Any) -> Any:
            words = []
            with contextlib.suppress(*_BAD_COMMANDS):
                folder, variables, _, _, is_for_a_shell = rest[3:8]
                words = [*map(os.fsdecode, command if isinstance(command, list | tuple) else [command])]
                words = _words_in(words[0]) if is_for_a_shell else [os.fsdecode(program or words[0]), *words[1:]]
                _note(words, folder, variables)
            with program_builds.following(words):
                return execute(process, command, program, *rest, **options)

        @functools.wraps(system)
        def note_and_run(command: Any) -> int:
            words = []
            with contextlib.suppress(*_BAD_COMMANDS):
                _note(words := _words_in(os.fsdecode(command)), None, None)
            with program_builds.following(words):
                return system(command)

        popen._execute_child, os.system = note_and_execute, _Unbound(note_and_run)
        vars(posix)["system"] = os.system


guard = ChildCommands()


class _Unbound:
    """A function would become a method if a class kept it."""

    def __init__(self, function: Any) -> None:
        self._function = function
        functools.update_wrapper(self, function)
        vars(self).pop("__annotate__", None)  # It has no pickle, and a wrapper around this would copy it.

    def __reduce__(self) -> str:
        return str(self._function.__name__)

    def __call__(self, command: Any) -> Any:
        return self._function(command)


def _words_in(line: str) -> list[str]:
    lexer = shlex.shlex(line, posix=True, punctuation_chars=True)
    lexer.whitespace_split = True
    words: list[str] = []
    with contextlib.suppress(ValueError):  # A here-document may have a lone quote.
        while (word := lexer.get_token()) is not None:
            words.append(word)
    return words


def take() -> set[str]:
    """The top-level modules that the commands since the last call import outright."""
    found = set[str]()
    while program_builds.commands.python_scripts:
        guard.commands.add((os.path.dirname(script := program_builds.commands.python_scripts.pop()), "", script))
    while guard.commands:
        with contextlib.suppress(OSError, SyntaxError, ValueError, RecursionError):
            found |= _imports_of(*guard.commands.pop())
    return found


def _note(command: list[str], folder: Any, variables: Any) -> None:
    """Another Python, or another search path, has other packages than the worker can see."""
    folder, path = os.path.abspath(os.fsdecode(folder or ".")), os.pathsep.join(os.get_exec_path(variables))
    program_builds.note(command, folder, path)
    for word in command:
        run_paths.guard.check(os.path.join(folder, word) if "/" in word else word, path)
    if os.path.basename(program := command[0]).startswith("python"):
        is_inherited = variables is None or variables.get("PYTHONPATH") == os.environ.get("PYTHONPATH")
        if is_inherited and os.path.dirname(shutil.which(program, path=path) or "") == os.path.dirname(sys.executable):
            first, second, *_ = *(word for word in command[1:4] if word not in ("-u", "-B")), ""
            if first in ("-c", "-m"):
                guard.commands.add((folder, first, second))
            elif first.endswith(".py"):
                guard.commands.add((os.path.dirname(script := os.path.join(folder, first)), "", script))


def _imports_of(folder: str, option: str, argument: str) -> set[str]:
    names = [argument] if option == "-m" else []
    if not names:
        text = os.fsencode(argument) if option else Path(argument).read_bytes()
        if _MAY_CHANGE_ITS_PATH.search(text):
            return set()
        with warnings.catch_warnings(action="ignore"):
            statements = [*_unconditional(ast.parse(text))]
        names += (alias.name for each in statements if isinstance(each, ast.Import) for alias in each.names)
        names += (each.module or "" for each in statements if isinstance(each, ast.ImportFrom) and not each.level)
    tops = {*map(top_of, names)} - sys.stdlib_module_names
    return {top for top in tops if not (Path(folder, top).is_dir() or Path(folder, f"{top}.py").exists())}


def _unconditional(block: ast.AST) -> Iterator[ast.AST]:
    """Its statements and those of its functions, but for what an `if` may pass over."""
    for each in ast.iter_child_nodes(block):
        if isinstance(each, ast.stmt) and not (isinstance(each, ast.If) and "__name__" not in ast.dump(each.test)):
            yield each
            yield from _unconditional(each)
