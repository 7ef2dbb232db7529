"""The user's shared libraries in a worker. A process keeps the build that it has loaded, and a new one gets today's."""

import contextlib
import tempfile

from treefold._shipping.loading.other_files import unnoticed
from treefold._shipping.pack import questions
from treefold._shipping.pack.question import Ask
from treefold._system.accounts import NameService
from treefold._system.lifetimes import Lifetime, State
from treefold._system.loaded_libraries import Loaded, mapped_code, users_libraries


class _Process(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.libraries: dict[str, Loaded] = {}
        """The first under each path."""
        self.mapped_code: list[bytes] = []
        """Its size at the last look. That is far cheaper to read than the memory maps."""


_process = _Process()


def are_outdated() -> bool:
    with NameService.unwatched():
        return any(each.is_outdated() for each in _shared())


class LibraryBuilds:
    """One job's."""

    def __init__(self, ask: Ask) -> None:
        self._ask, self._agreed, self._inherited = ask, 0, _shared()

    def difference(self, *, is_replaceable: bool) -> str:
        with NameService.unwatched(), unnoticed():
            look()
            if self._agreed == len(_process.libraries):
                return ""
            inherited, self._inherited = self._inherited, []
            if is_replaceable and any(each.is_outdated() for each in inherited):  # as by the job's `setup`
                return "a shared library has been built again since an earlier call loaded it"
        news, self._agreed = sorted(_shared(self._agreed)), len(_process.libraries)
        return self._ask(questions.OtherLibrary(tuple(news))) if news else ""


def _shared(start: int = 0) -> list[Loaded]:
    """No other worker has those in the temporary folder."""
    libraries = [*_process.libraries.values()][start:]
    return [each for each in libraries if not each.path.startswith(f"{tempfile.gettempdir()}/")]


def look() -> None:
    with contextlib.suppress(OSError):  # `fn` may have left no descriptor.
        if (now := mapped_code()) != _process.mapped_code:
            _process.libraries |= {it.path: it for it in users_libraries(lambda path: path not in _process.libraries)}
            _process.mapped_code = now
