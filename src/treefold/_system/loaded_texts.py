"""The text of each module as this process imported it. Its file may be saved for the next run before a call."""

import contextlib
import os
import struct
import sys
import types
from importlib.machinery import ModuleSpec, SourceFileLoader
from operator import attrgetter
from pathlib import Path
from typing import Any, NamedTuple

from treefold._system.environment import STARTED_AT_NS

_NOT_THE_USERS = (f"{os.path.dirname(os.__file__)}/", f"{Path(__file__).parent.parent}/")
_get_code = SourceFileLoader.get_code


class Text(NamedTuple):
    content: bytes
    """The bytecode that the import left, if the source was gone by the time that treefold came."""
    is_sure: bool = True


_version = attrgetter("st_ino", "st_size", "st_mtime_ns")  # A new hard link moves the ctime, as uv makes them.
_texts: dict[tuple[str, str | None], Text] = {}
_versions: dict[str, tuple[int, ...]] = {}
"""For each other file, as it was at its import. Only few of those are the user's, and to tell which takes long."""


def text_of(spec: ModuleSpec) -> Text | None:
    return _texts.get((spec.name, spec.origin)) if _spec_of(sys.modules.get(spec.name)) is spec else None


def may_be_lost(spec: ModuleSpec, *, has_other_functions: bool) -> bool:
    """Whether the file may no longer have the text of a loaded module, for which nothing else is sure to."""
    if text := text_of(spec):
        return has_other_functions and not text.is_sure
    try:
        status = os.stat(spec.origin or "")
    except OSError:
        return False
    then = _versions.get(str(spec.origin))
    return _version(status) != then if then else has_other_functions and status.st_ctime_ns >= STARTED_AT_NS


def _spec_of(module: Any) -> Any:
    """A lazy module stays unloaded."""
    is_a_module = issubclass(type(module), types.ModuleType)
    return object.__getattribute__(module, "__dict__").get("__spec__") if is_a_module else None


def _may_be_the_users(spec: Any) -> bool:
    path = spec.origin if issubclass(type(getattr(spec, "loader", None)), SourceFileLoader) else None
    return bool(path) and not (str(path).startswith(_NOT_THE_USERS) or "-packages/" in str(path))


def _get_code_and_text(loader: SourceFileLoader, fullname: str) -> types.CodeType | None:
    """A reload that fails to compile leaves the old text."""
    code = _get_code(loader, fullname)
    with contextlib.suppress(OSError):
        if _may_be_the_users(spec := _spec_of(sys.modules.get(fullname))) and spec.loader is loader:
            _texts[spec.name, spec.origin] = Text(loader.get_data(spec.origin))
        elif "-packages/" in str(loader.path):
            _versions[str(loader.path)] = _version(os.stat(loader.path))
    return code


def _earlier_text(spec: Any) -> Text:
    """Of a module that came before treefold."""
    text, status = Path(spec.origin).read_bytes(), os.stat(spec.origin)
    if status.st_ctime_ns < STARTED_AT_NS:
        return Text(text)
    with contextlib.suppress(OSError, TypeError, struct.error):
        is_hashed, *source = struct.unpack_from("<4xIII", bytecode := Path(spec.cached).read_bytes())
        if not (sys.dont_write_bytecode or is_hashed or source == [int(status.st_mtime) % 2**32, status.st_size]):
            return Text(bytecode, is_sure=False)
    return Text(text, is_sure=False)


def start() -> None:
    for each in filter(_may_be_the_users, map(_spec_of, sys.modules.copy().values())):
        with contextlib.suppress(OSError):
            _texts.setdefault((each.name, each.origin), _earlier_text(each))
    SourceFileLoader.get_code = _get_code_and_text  # type: ignore[method-assign,assignment]


def stop() -> None:
    """In a worker, whose modules come from its caller."""
    SourceFileLoader.get_code = _get_code  # type: ignore[method-assign]
