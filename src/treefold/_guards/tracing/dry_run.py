"""In a tracer: a probe sees its own changes to files, and nobody else does. They are made in a folder of its own."""

import os
import shutil
from collections.abc import Collection, Sequence

from treefold._guards.tracing.any_write import AnyWrite
from treefold._guards.tracing.damage import entry_in
from treefold._guards.tracing.system_calls import flags_of_an_open, path_in, width_of_a_path

_MOST_COPIED_BYTES = 64 << 20
_LOOKS = ("stat", "lstat", "newfstatat", "access", "faccessat", "readlink", "chdir", "execve")


class DryRun(AnyWrite):
    def __init__(
        self, thread: int, variables: dict[str, str], temp_folders: list[str], logs: Collection[str], folder: str
    ) -> None:
        super().__init__(thread, variables, temp_folders, logs)
        self._folder, self._own = folder, set[str]()
        """With the paths whose copies, or the lack of them, stand for the real ones."""
        self._free_starts += (f"{os.path.realpath(temp_folders[0])}/",)

    def refusals(self) -> list[tuple[str, bool]]:
        return (
            [(path, bool(self._first_refused))] if (path := self._first_refused or min(self._own, default="")) else []
        )

    def diverted(self, thread: int, call: str, arguments: Sequence[int]) -> dict[int, str] | None:
        """The arguments that are to name other paths. None if the call has to fail."""
        width = width_of_a_path(call)
        try:
            if call.startswith(("open", "creat", "truncate")):
                flags = os.O_RDWR if call == "truncate" else flags_of_an_open(thread, call, arguments)
                path = os.path.realpath(path_in(thread, arguments[:width]) or "/")
                if flags & (os.O_ACCMODE | os.O_TRUNC | os.O_CREAT) and not flags & os.O_DIRECTORY:
                    self._take(
                        path, with_data=not flags & os.O_TRUNC and (flags & os.O_RDWR or not flags & os.O_APPEND)
                    )
                return self._at(width - 1, path)
            if call.startswith(_LOOKS):
                return self._at(width - 1, entry_in(thread, arguments[:width]))
            if call.startswith(("unlink", "rmdir", "mkdir", "rename", "link", "symlink")):
                starts = [1] if call.startswith("symlink") else [0, width][: 1 + call.startswith(("rename", "link"))]
                paths = {at + width - 1: entry_in(thread, arguments[at : at + width]) for at in starts}
                for at, path in paths.items():
                    if not (call.startswith("mkdir") and os.path.isdir(path)):
                        self._take(path, with_data=call.startswith(("rename", "link")) and at < width)
                return {at: copy for each in paths.items() for at, copy in self._at(*each).items()}
            changed = self.changed_by(thread, call, arguments)  # by a descriptor that it had before
        except OSError as error:
            changed = [str(error)]
        self._first_refused = self._first_refused or min(changed, default="")
        return None if changed else {}

    def _is_own(self, path: str) -> bool:
        return bool(path) and (path in self._own or self._is_own(path.rpartition("/")[0]))

    def _at(self, argument: int, path: str) -> dict[int, str]:
        return {argument: self._folder + path} if self._is_own(path) else {}

    def _take(self, path: str, *, with_data: object) -> None:
        if self._is_own(path) or not self._holds_data(path) or not os.path.isdir(os.path.dirname(path)):
            return
        os.makedirs(os.path.dirname(copy := self._folder + path), exist_ok=True)
        if os.path.isdir(path):
            os.makedirs(copy, exist_ok=True)
        elif with_data and os.path.exists(path):
            if not os.path.isfile(path) or os.path.getsize(path) > _MOST_COPIED_BYTES:
                raise OSError(path)
            shutil.copy(path, copy)
        elif os.path.lexists(path):
            open(copy, "x").close()
        self._own.add(path)
