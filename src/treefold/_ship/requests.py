"""What a worker may ask its driver during a job. A node asks each question once, and shares the answer."""

import contextlib
import importlib.util
from pathlib import Path
from typing import NamedTuple

from treefold._ship.packages import is_user_spec, travels_by_value


class ModuleFile(NamedTuple):
    path: str | None
    folders: list[str] | None
    content: bytes
    is_by_value: bool
    """Whether a worker takes its globals from the caller, and does not run it."""


class Change(NamedTuple):
    """What a worker has seen `fn` or `op` change, and after which span."""

    names: list[str]
    is_random: bool
    span: tuple[int, int]
    item_s: float
    width: int
    """2 if `op` made it, so that a test must map pairs."""


class Answers:
    """Each public method answers the question of that name."""

    def __init__(self) -> None:
        self.warnings: dict[str, None] = {}
        self.to_audit: dict[str, Change] = {}

    def file(self, module: str) -> ModuleFile | None:
        with contextlib.suppress(ImportError, ValueError, OSError):
            if (spec := importlib.util.find_spec(module)) and is_user_spec(spec):
                path, folders = spec.origin if spec.has_location else None, spec.submodule_search_locations
                content = Path(path).read_bytes() if path else b""
                return ModuleFile(path, folders and list(folders), content, travels_by_value(module))
        return None

    def changed(self, change: Change, is_audited: bool, warning: str) -> None:
        self.warnings |= {warning: None} if warning else {}
        if is_audited:
            first = self.to_audit.setdefault(change.names[0], change)
            self.to_audit[change.names[0]] = min(first, change, key=lambda each: each.span)
