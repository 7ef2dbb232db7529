"""A worker's import of a user's module leaves the files that exist as they are.

Wrappers skip what the caller's import has done already, and a tracer refuses whatever gets past those. Python's audit
hook does so where the tracer cannot: on a node that runs unguarded, and in a thread or fork that outlives the import.
"""

import contextlib
import fcntl
import filecmp
import functools
import mmap
import os
import stat
import subprocess
import sys
import tempfile
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from treefold._errors import JobError
from treefold._guards.tracing import tracing
from treefold._guards.tracing.damage import Damage, is_precious
from treefold._guards.tracing.tracer import Orders
from treefold._guards.tracing.write_guard import cache_places, flush_open_files, refuse_unless_vouched_for
from treefold._libraries.cache_folders import cache_starts
from treefold._libraries.tqdm import only_redraws_bars
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers
from treefold._shipping.loading.guard import Check, Guard, Import, Task
from treefold._shipping.loading.importer import finder
from treefold._shipping.pack.packages import is_library_module, top_of
from treefold._system import appending
from treefold._system.descriptors import is_open_as
from treefold._system.file_stamps import times_at
from treefold._system.libc import memfd_create
from treefold._system.lifetimes import Lifetime

_REMEDY = 'Each worker imports it again, so do that in a function, or under `if __name__ == "__main__":`.'
_PATH_EVENTS = {"os.remove": ((0, 1),), "os.rename": ((0, 2), (1, 3)), "os.truncate": ((0, None),)}
"""Which arguments are a path, and the descriptor of its folder."""
_EVENTS = frozenset({"open", *_PATH_EVENTS})
_LIFE_OF_A_TEMPORARY_LINK_S = 2.0

_SERVERS = ("concurrent.futures.thread", "multiprocessing.pool", "asyncio.base_events")


class Imports(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.of_threads: weakref.WeakKeyDictionary[threading.Thread, ImportGuard] = weakref.WeakKeyDictionary()
        """Of the threads that are importing, and of those that an import has started."""
        self.started: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
        """The threads that imports have started, but for those below."""
        self.serving: weakref.WeakSet[threading.Thread] = weakref.WeakSet()
        """Those of a library's pool or event loop, and so go on to run fn's tasks."""
        self.passing = threading.local()
        self.ignored: tuple[str, ...] = ()
        """The job's `ignore_files=`, as the beginnings of paths. So one with a wildcard matches none."""
        self.unwritten: dict[str, tuple[str, str, int]] = {}
        """Files that a module which only workers import has meant to write anew: its name, their times, its text."""

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        self.ignored = tuple(f"{each}/" for each in task.ignored_files.patterns)
        yield

    def running_a_module(self, what: Import) -> Check:
        return _protected(what.module.__name__, is_callers=what.is_callers)

    def is_repeating_an_import(self) -> bool:
        return bool((guard := of_this_thread()) and guard.is_callers)

    def watches_libraries(self) -> bool:
        return tracing.is_guarded()

    def importing_a_library(self) -> Check:
        return tracing.in_a_librarys_import()


imports = Imports()


def current() -> "ImportGuard | None":
    """None while a library is being imported, since that manages its own files."""
    guard = imports.of_threads.get(threading.current_thread()) if imports.of_threads else None
    if guard is None or getattr(imports.passing, "is_on", False):
        return None
    tops = (name for name, function in callers() if function == "<module>")
    with _unguarded():  # Finding out may open files, which would lead here again.
        return None if is_library_module(next(tops, "")) else guard


def under_way() -> "ImportGuard | None":
    return guard if (guard := current()) and guard.is_importing else None


def of_this_thread() -> "ImportGuard | None":
    """If it is importing one of the user's modules."""
    return guard if (guard := imports.of_threads.get(threading.current_thread())) and guard.is_importing else None


def is_protected() -> bool:
    return of_this_thread() is not None


@contextlib.contextmanager
def _unguarded() -> Iterator[None]:
    was_on, imports.passing.is_on = getattr(imports.passing, "is_on", False), True
    try:
        yield
    finally:
        imports.passing.is_on = was_on


class ImportGuard:
    """For one import, with those that it leads to."""

    def __init__(self, nodes_temp_folder: str) -> None:
        self.module, self.is_callers, self.is_importing = "", False, True
        """The innermost module, and whether the caller has imported it."""
        self.afterwards = contextlib.ExitStack()
        self.refusal: JobError | None = None
        self.held: list[str] = []
        """What the import has asked to write to, and can only read."""
        self.left_in_place: set[str] = set()
        """What it has asked to remove or rename, in vain."""
        self._unwritable: set[int] = set()
        folders = ("/proc", "/sys", tempfile.gettempdir())
        self._free_starts = (
            *(f"{os.path.realpath(each)}/" for each in folders),
            *imports.ignored,
            *cache_starts(cache_places()[0], [nodes_temp_folder]),
        )
        self._made: set[str] = set()
        self._key = os.urandom(8)
        self.halves = flush_open_files()

    def is_precious(self, path: str) -> bool:
        was_there = path not in self._made and is_precious(path, self._free_starts)
        return was_there and not tracing.tell_if_traced("is_spared", path)

    def note_made(self, path: str) -> None:
        if not os.path.lexists(path):
            self.own(path)  # Another worker may make it first.

    def own(self, path: str) -> None:
        self._made.add(path)
        tracing.tell_if_traced("spare", path)

    def start_tracing(self) -> Orders | None:
        """Gives the orders that this thread had."""
        outer: Orders | None = None
        try:
            outer = tracing.ask("guard", (self._key, Damage, self._free_starts))
        except OSError as error:
            refuse_unless_vouched_for(f"each worker has to import `{self.module}`", error)
            _add_the_hook()
        return outer

    def stop_tracing(self, outer: Orders | None) -> None:
        staying = [thread for thread, guard in [*imports.of_threads.items()] if guard is self]
        if any(each.is_alive() for each in staying):
            _add_the_hook()
        with contextlib.suppress(OSError, JobError):
            for path, is_grave in tracing.ask("end_guard", self._key, [each.native_id for each in staying], outer):
                self.refuse(path) if is_grave else self.held.append(path)

    def refuse(self, path: str) -> None:
        error = JobError(f"a worker's import of `{self.module}` would change {path}. {_REMEDY}")
        self.refusal = self.refusal or error
        raise error

    def open(self, path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
        """As `os.open`. A descriptor that stays open reaches the file once the import is over, and appends to it."""
        real = os.path.realpath(_full_path(path, dir_fd))
        is_harmless = not _overwrites(flags) or not os.path.isfile(real) or not self.is_precious(real)
        if flags & os.O_CREAT:
            self.note_made(real)
        with _unguarded():
            if is_harmless:
                fd = _os_open(path, flags, mode, dir_fd=dir_fd)
                if flags & os.O_TRUNC and real in self._made:  # Other workers find it there, and append.
                    self._when_done(fd, lambda: fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND))
                return fd
            if not flags & os.O_TRUNC:
                self.held.append(real)
                self._unwritable.add(fd := _os_open(real, os.O_RDONLY))
            elif self.is_callers or os.path.getsize(real):
                fd, flags = memfd_create("diverted"), flags & ~os.O_TRUNC | os.O_APPEND
                if not self.is_callers:
                    if real in imports.unwritten:
                        os.close(imports.unwritten[real][2])
                    imports.unwritten[real] = self.module, times_at(real), os.dup(fd)
                    _add_the_hook()
            else:
                return _os_open(real, flags & ~os.O_TRUNC | os.O_APPEND)
        if flags & os.O_APPEND or not self.is_callers:
            self._when_done(fd, functools.partial(_connect, fd, real, flags, is_callers=self.is_callers))
        return fd

    def watch_appending(self, raw: Any) -> None:
        """A file's `truncate` raises no audit event."""
        if self.is_precious(path := os.path.realpath(f"/proc/self/fd/{raw.fileno()}")):
            raw.truncate, held = lambda *_: self.refuse(path), weakref.ref(raw)
            self.afterwards.callback(lambda: getattr(held(), "__dict__", {}).pop("truncate", None))

    def is_unwritable(self, fd: int) -> bool:
        return fd in self._unwritable and os.path.realpath(f"/proc/self/fd/{fd}") in self.held

    def _when_done(self, fd: int, action: Callable[[], object]) -> None:
        status = os.fstat(fd)

        def if_still_open() -> None:
            with contextlib.suppress(OSError):
                if is_open_as(fd, status):
                    action()

        self.afterwards.callback(if_still_open)


def _connect(fd: int, path: str, flags: int, *, is_callers: bool) -> None:
    os.lseek(real := _os_open(path, flags), os.lseek(fd, 0, os.SEEK_CUR), os.SEEK_SET)
    os.dup2(real, fd, inheritable=False)
    os.close(real)
    if is_callers:
        appending.note(fd, path)


def _overwrites(flags: int) -> bool:
    is_in_place = flags & os.O_ACCMODE != os.O_RDONLY and not flags & (os.O_APPEND | os.O_EXCL)
    return bool(flags & os.O_TRUNC or is_in_place)


def _full_path(path: Any, dir_fd: int | None = None) -> str:
    """Its last part may be a link."""
    if isinstance(path, int):
        return os.path.realpath(f"/proc/self/fd/{path}")
    base = "" if dir_fd is None or dir_fd < 0 else f"/proc/self/fd/{dir_fd}"
    folder, name = os.path.split(os.path.join(base, os.fsdecode(path)))
    return os.path.normpath(os.path.join(os.path.realpath(folder), name))


@contextlib.contextmanager
def _protected(module: str, *, is_callers: bool) -> Iterator[None]:
    _install()
    thread = threading.current_thread()
    outer = imports.of_threads.get(thread)
    guard = imports.of_threads[thread] = (
        outer if outer and outer.is_importing else ImportGuard(finder.nodes_temp_folder)
    )
    before, guard.module, guard.is_callers = (guard.module, guard.is_callers), module, is_callers
    try:
        with contextlib.nullcontext() if guard is outer else _with_private_maps():
            orders = None
            try:
                orders = guard.start_tracing()
                yield
            finally:
                if guard is outer:
                    guard.module, guard.is_callers = before
                    tracing.tell_if_traced("resume", orders)
                else:
                    _end(guard, outer, orders)
    except Exception as error:
        if guard.refusal or not guard.held or guard is outer:
            raise guard.refusal or error from error.__cause__
        held = " or ".join([*dict.fromkeys(guard.held)][-3:])
        raise JobError(
            f"a worker's import of `{module}` failed with {error!r}. It may not change {held}. {_REMEDY}"
        ) from error
    if guard.refusal:  # The module has caught it.
        raise guard.refusal


def _end(guard: ImportGuard, outer: ImportGuard | None, orders: Orders | None) -> None:
    guard.is_importing, thread = False, threading.current_thread()
    imports.of_threads.update({thread: outer}) if outer else imports.of_threads.pop(thread)
    # A pool of a module that only workers have goes on to run fn's tasks.
    for each in list(imports.serving if guard.is_callers else imports.of_threads):
        if imports.of_threads.get(each) is guard:
            del imports.of_threads[each]
    flush_open_files(guard.halves)
    guard.stop_tracing(orders)
    guard.afterwards.close()


@functools.cache
def _add_the_hook() -> None:
    """It cannot be removed, and it slows `id()`, and so `copy.deepcopy` and much else."""
    sys.addaudithook(_audit)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _EVENTS:
        return
    if imports.unwritten and event == "open" and not isinstance(arguments[0], int) and not arguments[2] & os.O_ACCMODE:
        _check_is_not_stale(os.path.realpath(_full_path(arguments[0])))
    if not (guard := current()):
        return
    if event == "open":
        path, _, flags = arguments
        if not isinstance(path, int) and flags & (os.O_ACCMODE | os.O_TRUNC):
            guard.note_made(real := os.path.realpath(_full_path(path)))
            if _overwrites(flags) and os.path.isfile(real) and guard.is_precious(real):
                guard.refuse(real)
    else:
        paths = [_full_path(arguments[at], folder and arguments[folder]) for at, folder in _PATH_EVENTS[event]]
        for path in filter(guard.is_precious, paths):
            if event != "os.truncate" or os.path.getsize(path):  # Compiled code may just have made an empty one.
                guard.refuse(path)
        guard.note_made(paths[-1])


def _check_is_not_stale(path: str) -> None:
    """No import of the caller's has written it, so it may be an earlier run's."""
    if entry := imports.unwritten.pop(path, None):
        module, times, written = entry
        if times_at(path) == times and not filecmp.cmp(path, f"/proc/self/fd/{written}", shallow=False):
            imports.unwritten[path] = entry
            raise JobError(f"a worker's import of `{module}` may not write {path} anew. Import it before the call.")
        os.close(written)


def open_file(
    guard: ImportGuard, real_open: Callable[..., Any], file: Any, mode: str, *rest: Any, **options: Any
) -> Any:
    """As `open`, for a mode that writes."""
    if isinstance(file, int) or options.get("opener"):
        return real_open(file, mode, *rest, **options)
    with _unguarded():
        opened = real_open(
            file, mode, *rest, **options | {"opener": lambda path, flags: guard.open(path, flags, 0o666)}
        )
    if "a" in mode:
        buffer = getattr(opened, "buffer", opened)
        guard.watch_appending(getattr(buffer, "raw", buffer))
    return opened


class _Wrapper:
    """An object, because a function would become a method if a class kept it."""

    def __init__(self, function: Callable[..., Any], in_an_import: Callable[..., Any]) -> None:
        functools.update_wrapper(self, function)
        self._function, self._in_an_import = function, in_an_import
        os.supports_dir_fd.update([self] * (function in os.supports_dir_fd))

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        if guard := under_way():
            return self._in_an_import(guard, self._function, *arguments, **options)
        return self._function(*arguments, **options)


def _open(guard: ImportGuard, _: Any, *arguments: Any, **options: Any) -> int:
    return guard.open(*arguments, **options)


def _remove(guard: ImportGuard, remove: Callable[..., None], path: Any, *, dir_fd: int | None = None) -> None:
    if guard.is_precious(full := _full_path(path, dir_fd)):
        guard.left_in_place.add(full)
    else:
        remove(path, dir_fd=dir_fd)


def _is_a_librarys_call() -> bool:
    outside = (name for name, _ in callers() if name != __name__ and top_of(name) not in sys.stdlib_module_names)
    return is_library_module(next(outside, ""))


def _mkdir(
    guard: ImportGuard, mkdir: Callable[..., None], path: Any, mode: int = 0o777, *, dir_fd: int | None = None
) -> None:
    """A library may use a folder as a lock, and must then hear that it exists."""
    if not os.path.lexists(full := _full_path(path, dir_fd)) or _is_a_librarys_call():
        guard.note_made(full)
        mkdir(path, mode, dir_fd=dir_fd)


def _symlink(guard: ImportGuard, symlink: Callable[..., None], src: Any, dst: Any, *rest: Any, **options: Any) -> None:
    """Skipped if the old link's removal was. A new link may be another worker's, which is about to rename it."""
    link = _full_path(dst, options.get("dir_fd"))
    for tries_left in reversed(range(1000)):
        try:
            symlink(src, dst, *rest, **options)
        except FileExistsError:
            if not guard.is_callers or _is_a_librarys_call():
                raise
            if os.path.islink(link) and any(f"{link}/".startswith(f"{each}/") for each in guard.left_in_place):
                return
            if not (tries_left and _may_be_temporary(link)):
                raise
            time.sleep(0.01)
        else:
            guard.own(link)
            return


def _may_be_temporary(link: str) -> bool:
    try:
        status = os.lstat(link)
    except FileNotFoundError:
        return True
    return stat.S_ISLNK(status.st_mode) and abs(time.time() - status.st_ctime) < _LIFE_OF_A_TEMPORARY_LINK_S


def _chdir(guard: ImportGuard, chdir: Callable[..., None], path: Any) -> None:
    """A worker's import begins in the folder that the caller is in now, and so may be there already."""
    try:
        chdir(path)
    except FileNotFoundError:
        if not (guard.is_callers and os.getcwd().endswith(f"/{os.path.normpath(os.fsdecode(path))}")):
            raise


def _rename(guard: ImportGuard, rename: Callable[..., None], src: Any, dst: Any, **folders: int | None) -> None:
    """A module that only workers import may replace a file with the same bytes, as each does that fills a cache."""
    old, new = _full_path(src, folders.get("src_dir_fd")), _full_path(dst, folders.get("dst_dir_fd"))
    is_moot = guard.is_callers or (os.path.isfile(old) and os.path.isfile(new) and filecmp.cmp(old, new, False))
    if not (is_moot and (guard.is_precious(old) or guard.is_precious(new))):
        rename(src, dst, **folders)
    elif os.path.isfile(old) or os.path.islink(old):
        os.remove(old)
    else:
        guard.left_in_place.add(old)


def _start(guard: ImportGuard, start: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    guard.held.append("any file through a program that it starts")
    with tracing.starting_a_traced_program():
        return start(*arguments, **options)


_os_open, _mmap = os.open, mmap.mmap
_IN_AN_IMPORT: dict[str, Callable[..., Any]] = {"open": _open, "mkdir": _mkdir, "system": _start}
_IN_AN_IMPORT |= {"symlink": _symlink, "chdir": _chdir}
_IN_AN_IMPORT |= dict.fromkeys(("remove", "unlink", "rmdir"), _remove) | dict.fromkeys(("rename", "replace"), _rename)


def _stop_skipping() -> None:
    """A fork, such as a pool's, never sees the import end. It must refuse, or it would drop `fn`'s writes."""
    if guard := of_this_thread():
        guard.is_importing = False
        _add_the_hook()


@functools.cache
def _install() -> None:
    os.register_at_fork(after_in_child=_stop_skipping)
    vars(os).update({name: _Wrapper(getattr(os, name), each) for name, each in _IN_AN_IMPORT.items()})
    start_thread = threading.Thread.start

    @functools.wraps(start_thread)
    def start_guarded(self: threading.Thread) -> None:
        if not only_redraws_bars(self) and (guard := current()):
            imports.of_threads[self] = guard
            is_a_server = getattr(getattr(self, "_target", None), "__module__", None) in _SERVERS
            is_a_librarys = threading.current_thread() in imports.serving or _is_a_librarys_call()
            (imports.serving if is_a_server and is_a_librarys else imports.started).add(self)
        start_thread(self)

    threading.Thread.start = start_guarded  # type: ignore[method-assign]
    start = _Wrapper(subprocess.Popen.__init__, _start)
    subprocess.Popen.__init__ = functools.wraps(start)(lambda *args, **options: start(*args, **options))  # type: ignore[method-assign]


class _LikeAMap(type):
    def __instancecheck__(cls, instance: Any) -> bool:
        return isinstance(instance, _mmap) if cls is _Map else type.__instancecheck__(cls, instance)


class _Map(mmap.mmap, metaclass=_LikeAMap):
    """A writable map of a file that the import may only read is copy-on-write. A job brings the caller's own."""

    def __new__(cls, fileno: int, length: int, *arguments: Any, **options: Any) -> Any:
        is_writable = options.get("access", mmap.ACCESS_DEFAULT) in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE)
        if (guard := under_way()) and guard.is_callers and guard.is_unwritable(fileno) and is_writable:
            return _mmap(fileno, length, access=mmap.ACCESS_COPY, offset=options.get("offset", 0))
        return _mmap.__new__(_mmap if cls is _Map else cls, fileno, length, *arguments, **options)


@contextlib.contextmanager
def _with_private_maps() -> Iterator[None]:
    vars(mmap)["mmap"] = _Map
    try:
        yield
    finally:
        vars(mmap)["mmap"] = _mmap
