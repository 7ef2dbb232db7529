"""What a job with a checkpoint has used in a worker and did not get from its caller: files and modules.

The caller is told before any value that may depend on them. The audit hook cannot be removed, so only a worker that
has had such a job has it.
"""

import os
import site
import sys
import sysconfig
import tempfile
from collections.abc import Iterator
from typing import Any

from treefold._file_stamps import times_at
from treefold._pack.packages import is_library_module
from treefold._pack.settings import LIBRARIES
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers
from treefold._worker.importer import finder
from treefold._worker.loaded import Ask, kept_caches
from treefold._worker.namespaces import forget_workers_own_modules

_EVENTS = frozenset({"open", "os.listdir", "os.scandir", "ctypes.dlopen"})
_EMPTIES = os.O_TRUNC | os.O_EXCL
_CODE = (".py", ".pyc")


class Uses:
    _current: "Uses | None" = None
    _not_data: tuple[str, ...] = ()
    """The folders of the system, of libraries and of temporary files."""

    def __init__(self, ask: Ask, nodes_temp_folder: str) -> None:
        if not Uses._not_data:
            folders = [*site.getsitepackages(), site.getusersitepackages(), sysconfig.get_path("stdlib")]
            folders += [f"{top}/{lib}" for top in ("", "/usr", sys.prefix, sys.base_prefix) for lib in ("lib", "lib64")]
            folders += ["/proc", "/sys", "/etc", os.path.dirname(tempfile.gettempdir())]
            Uses._not_data = (*(f"{folder}/" for folder in folders), f"{nodes_temp_folder}/devito-")
            sys.addaudithook(_audit)
        self._ask, self._module_count = ask, 0
        # These would not open their files again.
        kept_caches.forget_functions()
        forget_workers_own_modules()
        self._told: set[object] = set()
        self._opened: dict[str, str | None] = {}
        """In this task, each with its times then. One that the task has emptied first is its own, and has None."""

    @around_users_code
    def during_a_task(self) -> Iterator[None]:
        Uses._current = self
        try:
            yield
        finally:
            Uses._current, opened, self._opened = None, self._opened, {}
            # One that has gone since was the task's own too, made by compiled code or by another program.
            read = [(path, times) for path, times in opened.items() if times == "" or (times and os.path.exists(path))]
            files = [each for each in read if each not in self._told]
            modules = [name for name in self._new_modules() if name not in self._told]
            if files or modules:
                self._ask("used", files, modules)
                self._told.update(files, modules)

    def _new_modules(self) -> list[str]:
        """The user's, the libraries, and any that has settings."""
        if self._module_count == (count := len(sys.modules)):
            return []
        self._module_count, names = count, list(sys.modules)
        tops = (name for name in names if "." not in name and name not in sys.stdlib_module_names)
        return [*{*filter(is_library_module, tops), *filter(finder.has, names), *LIBRARIES.keys() & names}]

    def _note(self, path: Any, flags: int) -> None:
        path = os.path.abspath(os.fsdecode(path or "."))
        is_data = not (f"{path}/".startswith(self._not_data) or path.endswith(_CODE) or "/__pycache__" in path)
        if is_data and path not in self._opened and (flags & _EMPTIES or flags & os.O_ACCMODE != os.O_WRONLY):
            self._opened[path] = None  # To look at a folder is an event too.
            self._opened[path] = None if flags & _EMPTIES else times_at(path)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _EVENTS and (uses := Uses._current) and not isinstance(arguments[0], int):
        if event == "open":
            uses._note(arguments[0], arguments[2])
        elif (arguments[0] or event != "ctypes.dlopen") and not next(callers())[0].startswith(
            ("importlib", "_frozen_importlib")
        ):
            uses._note(arguments[0], os.O_RDONLY)
