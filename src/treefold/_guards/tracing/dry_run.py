"""In a tracer: a probe sees its own changes to files, and nobody else does. They are made in a folder of its own.

What cannot be made there is refused, and the probe then shows nothing.
"""

import os
import shutil
import stat
from collections.abc import Collection, Sequence

from treefold._guards.tracing.any_write import AnyWrite
from treefold._guards.tracing.damage import entry_in
from treefold._guards.tracing.system_calls import MACHINES, flags_of_an_open, path_in, path_of, width_of_a_path

_MOST_COPIED_BYTES, _MOST_LINKS = 64 << 20, 40
_LOOKS = ("stat", "lstat", "newfstatat", "access", "faccessat", "readlink", "chdir", "execve")
_ENTRIES = ("unlink", "rmdir", "mkdir", "mknod", "rename", "link", "symlink")
_MORE_CALLS = {
    "stat": ((137, 191, 192, 194, 195), (43, 8, 9, 11, 12)),  # statfs, and those that read extended attributes
    "chmod": ((92, 94, 132, 188, 189, 197, 198, 235), (5, 6, 14, 15)),  # owners, times and extended attributes
    "fchmodat": ((260, 261, 280, 452), (54, 88, 452)),
    "fchmod": ((91, 93, 190, 199), (52, 55, 7, 16)),
    "mknod": ((133,), ()),
    "mknodat": ((259,), (33,)),
}
"""The numbers, on each machine, of the calls that no other guard needs. Each goes by the name of one like it."""


class DryRun(AnyWrite):
    def __init__(
        self, thread: int, variables: dict[str, str], temp_folders: list[str], logs: Collection[str], folder: str
    ) -> None:
        super().__init__(thread, variables, temp_folders, logs)
        self._folder, self._own = os.path.realpath(folder), set[str]()
        """With the paths whose copies, or the lack of them, stand for the real ones."""
        self._free_starts += (f"{self._folder}/",)
        column = MACHINES[os.uname().machine].column
        self.more_calls = {number: name for name, numbers in _MORE_CALLS.items() for number in numbers[column]}

    def refusals(self) -> list[tuple[str, bool]]:
        """With False, for a change that it has made in its own folder."""
        path = self._first_refused or min(self._own, default="")
        return [(path, bool(self._first_refused))] if path else []

    def diverted(self, thread: int, call: str, arguments: Sequence[int]) -> dict[int, str] | None:
        """The arguments that are to name other paths. None if the call has to fail."""
        try:
            return self._divert(thread, call, arguments)
        except Exception as error:  # The tracer would let the call through.
            self._first_refused = self._first_refused or str(error)
            return None

    def _divert(self, thread: int, call: str, arguments: Sequence[int]) -> dict[int, str]:
        width = width_of_a_path(call)
        if call.startswith(("open", "creat", "truncate")):
            flags = os.O_RDWR if call == "truncate" else flags_of_an_open(thread, call, arguments)
            path = self._followed(path_in(thread, arguments[:width]) or "/")
            if flags & (os.O_ACCMODE | os.O_TRUNC | os.O_CREAT) and not flags & os.O_DIRECTORY:
                is_read = flags & os.O_RDWR or not flags & os.O_APPEND
                self._take(path, with_data=bool(is_read) and not flags & os.O_TRUNC)
            return self._at(width - 1, path)
        if call.startswith(_LOOKS):
            if call.startswith("execve") and _raises_rights(program := path_in(thread, arguments[:width])):
                raise OSError(program)  # It would fail only because it is traced.
            return self._at(width - 1, entry_in(thread, arguments[:width]))
        if call.startswith(_ENTRIES):
            starts = [1] if call.startswith("symlink") else [0, width][: 1 + call.startswith(("rename", "link"))]
            paths = {at + width - 1: entry_in(thread, arguments[at : at + width]) for at in starts}
            for at, path in paths.items():
                if not (call.startswith("mkdir") and os.path.isdir(path)):
                    self._take(path, with_data=call.startswith(("rename", "link")) and at < width)
            return {at: copy for each in paths.items() for at, copy in self._at(*each).items()}
        if call.startswith(("chmod", "fchmod")):
            name = path_in(thread, arguments[:width]) if call != "fchmod" and arguments[width - 1] else ""
            if name:
                return self._with_other_attributes(width - 1, self._followed(name))
            changed = [*filter(self._holds_data, [path_of(thread, arguments[0])])]
        elif call.startswith("getdents"):
            changed = self._differing_in(path_of(thread, arguments[0]))
        else:
            changed = self.changed_by(thread, call, arguments)  # by a descriptor that it had before
        if changed:
            raise OSError(changed[0])
        return {}

    def _followed(self, path: str) -> str:
        """Through the real links, and through those that the probe has made, which may lead out of its folder."""
        for _ in range(_MOST_LINKS):
            folder, name = os.path.split(path.rstrip("/"))
            entry = os.path.join(os.path.realpath(folder or "/"), name)
            path = (entry if self._is_own(entry) else os.path.realpath(entry)).removeprefix(self._folder)
            if not self._is_own(path) or (target := os.path.realpath(self._folder + path)) == self._folder + path:
                return path
            path = target.removeprefix(self._folder)
        raise OSError(path)

    def _is_own(self, path: str) -> bool:
        return bool(path) and (path in self._own or self._is_own(path.rpartition("/")[0]))

    def _at(self, argument: int, path: str) -> dict[int, str]:
        return {argument: self._folder + path} if self._is_own(path) else {}

    def _with_other_attributes(self, argument: int, path: str) -> dict[int, str]:
        """A file that it has not written keeps its own. The call changes those of one that nothing uses."""
        if self._is_own(path) or not (self._holds_data(path) and os.path.exists(path)):
            return self._at(argument, path)
        os.close(os.open(unused := f"{self._folder}.unused", os.O_CREAT | os.O_RDONLY))
        return {argument: unused}

    def _differing_in(self, folder: str) -> list[str]:
        """The entries of which a listing would give the wrong idea."""
        entries = (path for path in self._own if os.path.dirname(path) == folder)
        return [path for path in entries if os.path.lexists(path) != os.path.lexists(self._folder + path)]

    def _take(self, path: str, *, with_data: bool) -> None:
        if self._is_own(path):
            if os.path.realpath(folder := self._folder + os.path.dirname(path)) != folder.rstrip("/"):
                raise OSError(path)  # A link that the probe has made leads elsewhere.
            return
        if not self._holds_data(path) or not os.path.isdir(os.path.dirname(path)):
            return
        if os.path.dirname(path) == os.path.dirname(self._folder) and not os.path.lexists(path):
            return self._temporary.add(f"{path}/")  # What was in its `$TMPDIR` before may be a finished item's output.
        os.makedirs(os.path.dirname(copy := self._folder + path), exist_ok=True)
        if with_data and os.path.lexists(path):
            if not os.path.isfile(path) or os.path.getsize(path) > _MOST_COPIED_BYTES:
                raise OSError(path)
            shutil.copy(path, copy)
        elif os.path.isdir(path) and not os.path.islink(path):
            os.makedirs(copy, exist_ok=True)
        elif os.path.lexists(path):
            open(copy, "x").close()
        self._own.add(path)


def _raises_rights(program: str) -> bool:
    return os.path.isfile(program) and bool(os.stat(program).st_mode & (stat.S_ISUID | stat.S_ISGID))
