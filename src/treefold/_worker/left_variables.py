"""What a job's items leave in `os.environ`. It is refused only if a read of it could follow the schedule."""

import functools
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from treefold._pack.settings import swap_variables
from treefold._python.asker import Asker, asker_outside
from treefold._python.contexts import around_users_code
from treefold._python.frames import default_under_way
from treefold._worker.environ import is_a_set_up, reads, undo_writes, value_of

_STARTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "os.exec", "os.fork", "os.forkpty"})


class LeftVariables:
    """A step is an item, or the merges between two. The variables are in force only during the job's own tasks."""

    def __init__(self, *, is_checked: bool) -> None:
        self._is_checked = is_checked
        self.unsteady: set[str] = set()
        self._before: dict[str, str | None] = {}
        """The caller's values of those that the job has changed."""
        self._left: dict[str, str | None] = {}
        self._first: dict[str, str | None] = {}
        """Each one's value after the first step that used it."""
        self._varying: set[str] = set()
        self._inherited: set[str] = set()
        """Some step has read them before it set them."""
        self._guarded: set[str] = set()
        """Those that were first set after a look at them, or in a block that a look at one of them decided on."""
        self._looks: dict[str, Asker] = {}
        self._blocks: dict[str, set[str]] = {}
        """The running step's first looks, and what it has written under each."""
        self._read: set[str] = set()
        self._written: dict[str, bool] = {}
        """These two are the running step's. With each write: whether its value is spelled out in the code."""
        self._computed: set[str] = set()
        """Those whose first value was not."""
        self._compared: set[str] = set()
        self._defaults: dict[tuple[str, Asker], object] = {}
        """What each `setdefault` was first given, unless the plain loop would have given it the same item first."""
        self._doubted: set[str] = set()
        """Those to which an item of this task would have given another default."""
        self._is_in_an_item = self._is_in_order = False

    def watching(self, fn: Callable[[Any], Any]) -> Callable[[Any], Any]:
        def watched(item: Any) -> Any:
            if self._read or self._written:
                self._end_step()
            self._is_in_an_item = True
            try:
                return fn(item)
            finally:
                self._is_in_an_item = False
                if self._read or self._written:
                    self._end_step()

        return watched

    @around_users_code
    def in_force(self, *, is_in_order: bool = False) -> Iterator[None]:
        """For one task. It is in order if this worker has mapped every item before the task's."""
        self._is_in_order = is_in_order
        swap_variables(self._left)
        reads.on_write = self._note_write
        if self._is_checked:
            reads.on_read, _starts.note = self._note_read, self._note_start
        try:
            yield
        finally:
            reads.on_read = reads.on_write = _starts.note = None
            self._end_step()
            self._left = {name: value_of(name) for name in self._before}
            swap_variables(self._before)

    def compare_with_others(
        self, differs: Callable[[str, str, bool], bool], is_the_loops: Callable[[str], bool]
    ) -> None:
        """A worker that maps one item cannot see that items leave different values. A name of its own is no fault."""
        for name in sorted(self._inherited & self._computed - self._compared):
            self._compared.add(name)
            value, before = self._first[name], self._before.get(name) or ""
            if name in self._before and value is not None and before in value:
                value = value.replace(before, "")
                if not _is_the_workers_own(value) and differs(name, value, self._is_in_order):
                    self.unsteady.add(name)
        self.unsteady.update(name for name in self._doubted if not is_the_loops(name))
        self._doubted.clear()

    def _note_read(self, name: str, is_listed: bool) -> None:
        if name in self._written or name in self._read or not (user := _user()):
            return
        if is_listed:
            self._note_start([name])
        elif not is_a_set_up():
            if (user.called == "pop" and user.drops_the_result()) or user.only_decides_to_set(name):
                self._written[name] = True
            else:
                self._read.add(name)
                if name not in self._before:
                    self._looks[name] = user
                if user.called == "setdefault" and self._is_in_an_item:
                    self._note_default(name, user, default_under_way())

    def _note_default(self, name: str, user: Asker, default: object) -> None:
        """A later item shows what it would have set, with no other worker and nothing taken back."""
        if name not in self._before:
            self._defaults[name, user] = None if self._is_in_order else default
        elif (value := value_of(name)) is not None and value == self._defaults.get((name, user)) != default:
            self._doubted.update([] if _is_the_workers_own(value) else [name])
            del self._defaults[name, user]

    def _note_start(self, names: Iterable[str] | None = None) -> None:
        """A program, or a copy of the environment, may use any variable."""
        names = [name for name in names or self._before if name in self._before and name not in self._written]
        if names and self._is_in_an_item and not is_a_set_up():
            self._read.update(name for name in names if value_of(name) != self._before[name])

    def _note_write(self, name: str, value: object) -> None:
        self._written[name] = bool((user := _user()) and user.spells_out(value))
        for guard, look in self._looks.items() if name not in self._before else ():
            if look.is_in_its_block():
                self._blocks.setdefault(guard, set()).add(name)

    def _end_step(self) -> None:
        (read, self._read), (written, self._written) = (self._read, set()), (self._written, {})
        blocks, self._blocks, self._looks = self._blocks, {}, {}
        now = {name: value_of(name) for name in {*read, *written}}
        if new := {name: now[name] for name in written if name in reads.replaced and name not in self._before}:
            undo_writes(new)
            self._before |= {name: value_of(name) for name in new if value_of(name) != new[name]}
            swap_variables(new)
            self._computed |= {name for name in new if not written[name]}
            guards = new.keys() & read & self._before.keys()
            read |= {name for guard in guards for name in blocks.get(guard, ())}
            self._guarded |= new.keys() & read & self._before.keys()
            _watch_starts()
        self._inherited |= read
        self._varying |= {name for name, value in now.items() if self._first.setdefault(name, value) != value}
        for name in now.keys() & self._before.keys():
            is_anothers = name not in written and name not in self._guarded and now[name] != self._before[name]
            if is_anothers or (name in self._varying and name in self._inherited):
                self.unsteady.add(name)


class _Starts:
    note: Callable[[], None] | None = None


_starts = _Starts()


@functools.cache
def _watch_starts() -> None:
    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _STARTS and _starts.note:
            given = arguments[-1] if event in ("subprocess.Popen", "os.posix_spawn", "os.exec") else None
            if (given is None or given is os.environ) and (event != "os.fork" or _user()):
                _starts.note()

    sys.addaudithook(audit)


def _is_the_workers_own(value: str) -> bool:
    return str(os.getpid()) in value or value.startswith(tempfile.gettempdir())


def _user() -> Asker | None:
    """The code that uses `os.environ`, which may be a library's. None if it is treefold's."""
    asker = asker_outside((__name__, "treefold._worker.environ", "os", "_collections_abc", "collections.abc"))
    return None if asker.module.startswith("treefold.") else asker
