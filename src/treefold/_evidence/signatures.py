"""In a tracer: a task signs each file that it makes or cuts, and vouches for none that another has signed since.

A repeat of an item on another node may empty the item's output at any time, and never live to fill it or to say so.
The signature is an extended attribute. It stays, since to remove it would move a ctime that readers have noted.
"""

import contextlib
import os
from collections.abc import Callable

from treefold._system.file_stamps import opened

_ATTRIBUTE = "user.treefold"


class Signatures:
    """Those of one task. All paths are real ones."""

    def __init__(self) -> None:
        self._token = os.urandom(8).hex()
        self.cut: dict[str, str] = {}
        """Each with the content that it has destroyed, if that was another task's and is known."""
        self.unsigned: dict[str, bool] = {}
        """Those that take no signature, each with whether it was made with `O_EXCL`."""

    def before_cutting(self, real: str, content: Callable[[], str]) -> None:
        if self.rivals(real) is not None:
            self.cut[real] = content()
        self._sign(real)

    def after_cutting(self, real: str, is_exclusive: bool) -> None:
        """The file may be new, or a rival may have signed meanwhile."""
        self.cut.setdefault(real, "")
        if not self._sign(real):
            self.unsigned[real] = is_exclusive

    def moving(self, old: str, new: str) -> Callable[[], None]:
        """Of a file or a folder, which is whole and may replace a rival's. It gives what follows a success."""
        paths = {it for it in self.cut if it.startswith(f"{old}/")} if os.path.isdir(old) else self.cut.keys() & {old}
        for path in paths:
            if self.rivals(path) is None:
                with contextlib.suppress(OSError):
                    os.removexattr(path, _ATTRIBUTE)

        def moved() -> None:
            for path in paths:
                self.cut[name := new + path.removeprefix(old)] = self.cut.pop(path, "")
                if self.unsigned.pop(path, True):  # No rival has written to one that was made exclusively.
                    self.unsigned.pop(name, None)
                else:
                    self.unsigned[name] = False

        return moved

    def rivals(self, real: str) -> str | None:
        """If another task has signed it: the content that that one destroyed, or "". A copy's signature is void."""
        with contextlib.suppress(OSError, ValueError), opened(os.fsencode(real)) as descriptor:  # past NFS's cache
            token, inode, content = os.getxattr(descriptor, _ATTRIBUTE).decode().split(" ", 2)
            return content if token != self._token and int(inode) == os.fstat(descriptor).st_ino else None
        return None

    def _sign(self, real: str) -> bool:
        with contextlib.suppress(OSError):
            os.setxattr(real, _ATTRIBUTE, f"{self._token} {os.stat(real).st_ino} {self.cut.get(real, '')}".encode())
            return True
        return False
