"""Unless a worker is proved to see the caller's files, what user code finds there is checked against the caller's.

A look of Python's is checked before it is made. The tracer notes all others, which are checked as the task ends.
Only the job's own files are spared: those that were born during it, or that it has emptied.
"""

import contextlib
import functools
import itertools
import os
import pickle
import posix
import secrets
import stat
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import PurePath
from typing import Any, ClassVar, cast

from treefold._guards.checks import guests, import_guard, untraced_programs
from treefold._guards.checks.closed_outputs import why_it_is_closed
from treefold._guards.checks.unseen_looks import (
    CHANGE_MODE,
    CHANGES,
    START,
    UnseenLook,
    UnseenLooks,
    answer_to,
    version_of,
)
from treefold._guards.checks.untraced_programs import is_shown
from treefold._guards.tracing import tracing
from treefold._guards.tracing.system_calls import stop_at_changes_of_modes
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers, given_to_the_library, glob_under_way
from treefold._python.wrapped_calls import WrappedCall
from treefold._shipping.loading.guard import NO_CHECK, Check, Guard, Task
from treefold._shipping.loading.other_files import OtherFiles, refuse, this_thread, unnoticed
from treefold._shipping.pack import questions
from treefold._shipping.pack.packages import is_library_module, top_of
from treefold._shipping.pack.question import Ask, new_token
from treefold._shipping.pack.settings import NOWHERE, missing_folder, with_its_stranger
from treefold._shipping.pack.working_folder import Found, Look, Standpoint, find, standpoint
from treefold._system.accounts import account_name
from treefold._system.births import behind_links, birth_of, birth_of_contents, inode_of
from treefold._system.file_stamps import server_of
from treefold._system.lifetimes import Lifetime

_READS_SOURCES = {"inspect", "linecache", "tokenize", "traceback", "warnings"}
_MACHINES_OWN = ("/dev", "/etc", "/proc", "/run", "/sys", sys.prefix, sys.base_prefix)
_ACCESS: dict[int, Look] = {os.R_OK: "read", os.W_OK: "write", os.X_OK: "run"}


class Looks(Guard):
    lifetime = Lifetime.JOB
    _in_force: ClassVar["Looks | None"] = None

    def __init__(self, callers_own: Standpoint, ask: Ask) -> None:
        own = standpoint(callers_own.folder)
        self._folder, self._ask, self._pid = callers_own.folder, ask, os.getpid()
        self._is_proved = bool(own.place) and own.place == callers_own.place
        self._is_needed = bool(self._folder) and not (self._is_proved and own.rights == callers_own.rights)
        self._job, self._temporary = secrets.token_hex(8), os.path.dirname(tempfile.gettempdir())
        machines_own = (*_MACHINES_OWN, self._temporary)
        self._not_ours = [each for each in machines_own if not _is_within(self._folder, each)]
        self._passed: dict[tuple[str, Look], Found] = {}
        self._asked_for: set[str] = set()
        """The folders that this job has tried to make. An earlier one may have made them."""
        self._caller, self._new_paths = callers_own, set[str]()
        self._difference = ""
        self._is_traced = self._is_needed and not self._is_proved and bool(own.place) and _trace()
        self._sees_refusals = self._is_needed and not own.has_the_rights_of(callers_own) and _trace_modes_too()
        """Whether the tracer tells of what the node's account is refused."""
        self._settled: set[tuple[int, str, Look]] = set()
        self._is_blind = not self._is_proved and bool(own.place) and not self._is_traced
        """Whether nothing can be watched, and the whole folder has yet to be compared."""
        self._was_alike, self._home = False, callers_own.login.home
        self._is_a_guest, self._home_in_its_place = callers_own.is_a_guest(), callers_own.home_in_its_place()

    def during_a_task(self, task: Task) -> Check:
        task.copied_folder = "" if self._is_proved else self._folder
        return NO_CHECK

    def setting_up(self) -> Check:
        return self._checking()

    def computing(self, task: Task) -> Check:
        return self._checking()

    def on_other_files(self, difference: str) -> None:
        if Looks._in_force is self:
            self._difference = self._difference or difference

    @around_users_code
    def _checking(self) -> Iterator[None]:
        """A difference ends the task, even if user code has swallowed the error."""
        if Looks._in_force is self:  # The task is loading the job again.
            yield
            return
        if self._is_needed:
            _install()
        if self._is_a_guest and not self._sees_refusals:
            raise OtherFiles(guests.refusal("This node forbids ptrace, so it cannot see what fn is refused"))
        if self._is_needed and self._is_blind:
            if difference := self._compare_all():
                raise OtherFiles(f"This node forbids ptrace, so all files count as read. {difference}")
            self._is_blind = False
        Looks._in_force, self._difference = self if self._is_needed else None, ""
        if self._is_traced or self._sees_refusals:
            self._settled.clear()
            not_ours = tuple(f"{each}/" for each in self._not_ours)
            tracing.ask(
                "tell",
                "begin",
                self._job,
                self._folder,
                not_ours,
                f"{self._temporary}/",
                self._is_traced,
                self._sees_refusals,
                self._is_a_guest,
                "" if self._home == self._home_in_its_place[1:] else self._home_in_its_place,
            )
        try:
            try:
                yield
            finally:
                Looks._in_force = None
                if (self._is_traced or self._sees_refusals) and os.getpid() == self._pid:
                    self._check_the_unseen()
                if os.getpid() == self._pid:
                    self._check_new_paths()
        except BaseException as error:
            if not self._difference or (missing_folder and isinstance(error, OSError)):
                raise
        if self._difference:
            raise OtherFiles(self._difference)

    def is_in_the_missing_folder(self, path: Any) -> bool:
        return bool(missing_folder) and isinstance(path, str | bytes) and self._for_the_caller(os.fsdecode(path))[1]

    @classmethod
    def notice(cls, path: Any, look: Look, *, is_opening: bool = False) -> None:
        self = cls._in_force
        if self is None or isinstance(path, int) or this_thread.is_unnoticed:
            return
        with unnoticed():
            difference = self._compare(os.fsdecode(path or "."), look)
        if difference:
            self._difference = self._difference or difference
            if not (missing_folder and is_opening):  # That fails by itself, and the error names the folder.
                raise OtherFiles(difference)

    @classmethod
    def notice_program(cls, command: object) -> None:
        """The tracer tells of those that forks and compiled code start, once they have run."""
        if (self := cls._in_force) and self._is_a_guest:
            if guests.is_a_librarys_program():
                tracing.tell_if_traced("tell", "allow_a_program", threading.get_native_id())
            elif os.getpid() == self._pid:
                refuse(guests.refusal_of_a_program(command))

    @classmethod
    def notice_mkdir(cls, path: Any) -> None:
        if cls._in_force and not isinstance(path, int):
            with contextlib.suppress(OSError):
                cls._in_force._note_folders(os.path.abspath(os.fsdecode(path)))

    @classmethod
    def notice_rename(cls, target: Any) -> None:
        if cls._in_force:
            with contextlib.suppress(OSError):
                cls._in_force._new_paths.add(os.path.abspath(os.fsdecode(target)))

    def _note_folders(self, *folders: str) -> None:
        self._asked_for.update(folders)
        self._new_paths.update(folders)

    def _check_new_paths(self) -> None:
        while self._new_paths and not self._difference:
            folder = self._for_the_caller(self._new_paths.pop())[0]
            if _is_within(folder, os.path.dirname(self._temporary)) and not _is_within(folder, self._folder):
                continue  # Compilers keep their caches in the node's $TMPDIR, and close them.
            if folder and not _is_a_librarys(folder.removeprefix(self._folder), may_be_hidden=True):
                self._difference = why_it_is_closed(folder, self._caller, self._find_anew)

    def _compare_all(self) -> str:
        every = untraced_programs.all_looks(self._folder, self._not_ours)
        looks = [*itertools.islice(every, untraced_programs.MOST_ENTRIES + 1)]
        first = next((path for path, look in looks if look == "read"), "")
        if (
            first
            and server_of(os.stat(self._folder))
            and find(first, "read") == self._ask(questions.Find(first, "read"))
        ):
            return ""  # The caller serves the disk.
        if untraced_programs.is_too_much(looks):
            return f"{self._folder} is too large to compare. Run from a smaller folder, or one that the nodes share."
        checks = (self._check(path, path, look, True, lambda: True, lambda: is_shown) for path, look in looks)
        difference = next(filter(None, checks), "")
        self._was_alike = not difference
        return difference

    def _is_compared(self, path: str) -> bool:
        """With the whole folder. Whatever differs there by now is the job's doing."""
        if not (self._was_alike and _is_within(plain := os.path.normpath(path), self._folder)):
            return False
        return all(map(is_shown, PurePath(plain).relative_to(self._folder).parts))

    def _compare(self, path: str, look: Look) -> str:
        theirs, is_in_the_folder = self._for_the_caller(path)
        if not theirs:
            return ""
        is_the_users = functools.cache(
            lambda: (
                _is_the_users(theirs.removeprefix(self._folder), look, may_be_a_librarys=os.path.isabs(path))
                or _is_closed_and_given(path, look)
            )
        )
        if self._is_traced and is_in_the_folder:
            self._settle(path, theirs, look, os.getpid() != self._pid and is_the_users())
            is_asked_here = os.getpid() == self._pid and is_the_users()
            if is_asked_here and (target := self._behind_own_links(path, look)) != path:
                return self._compare(target, look)
        elif self._sees_refusals and find(path, look).kind == "no permission" and not is_the_users():
            self._settle(path, theirs, look, False)
        return self._check(path, theirs, look, is_in_the_folder, is_the_users, glob_under_way)

    def _behind_own_links(self, path: str, look: str) -> str:
        return behind_links(path, lambda link: self._is_the_jobs(link, "lstat"), with_the_last=look != "lstat")

    def _settle(self, path: str, theirs: str, look: Look, is_left_to_check: bool) -> None:
        """A fork cannot ask the caller, so it leaves its looks with the tracer."""
        key = threading.get_native_id(), os.path.normpath(theirs), look
        if key not in self._settled or is_left_to_check:
            self._settled.add(key)
            pattern = pickle.dumps(glob_under_way()) if look == "list" and is_left_to_check else b""
            left = UnseenLook(theirs, look, True, pattern) if is_left_to_check else None
            tracing.tell_if_traced("tell", "settle", key[0], theirs, look, left)

    def _check_the_unseen(self) -> None:
        looks: list[UnseenLook] = []
        while batch := tracing.ask("tell", "take"):
            looks += batch
        self._note_folders(*(os.path.normpath(each.path) for each in looks if each.look == "mkdir"))
        self._new_paths.update(os.path.normpath(each.path) for each in looks if each.look == "made")
        differences = (self._check_unseen(each) for each in looks if each.look not in ("mkdir", "made"))
        self._difference = self._difference or next(filter(None, differences), "")

    def _check_unseen(self, unseen: UnseenLook) -> str:
        path, look, is_relative, pattern, version, born_at, found, is_refused = unseen
        if look == START:
            return guests.refusal_of_a_program(path)
        if path.startswith("~/.") and self._is_a_guest:
            return guests.why_it_is_not_the_callers(path[2:], look, self._home_in_its_place, self._find_at_home)
        if path.startswith("~"):
            if (
                look != "write"
                and found == ("nothing", None) == self._ask(questions.Find(self._home + path[1:], "stat"))[:2]
            ):
                return ""
            return (
                f"A program or compiled code used {path!r}, and the caller's home, {self._home}, is missing on this "
                f"node or closed to its account, {account_name(os.geteuid())}. Use a folder that is open to both."
            )
        is_its_own = _is_a_librarys(
            path.removeprefix(self._folder), may_be_hidden=not (is_relative or self._is_a_guest)
        )
        if look in CHANGES:
            return _refusal(look, path) if not is_its_own and self._may_only_the_caller(look, path) else ""
        if is_refused and not is_its_own:
            is_in_the_folder = is_relative or self._for_the_caller(path)[1]
            is_still_so = look == "write" or find(path, cast("Look", look)).kind == "no permission"
            return self._check(path, path, cast("Look", look), is_in_the_folder, lambda: is_still_so, lambda: bool)
        if is_its_own or not (is_relative or self._for_the_caller(path)[1]):
            return ""
        if look == "read" and version_of(path) != version:
            return "" if born_at and born_at > self._began_at else self._check_changed(path, was_there=bool(version))
        if found and (found != answer_to(path, look) or self._has_emptied(path, found)):
            return self._check_answer(unseen)
        matches = pickle.loads(pattern) if pattern else bool
        difference = self._check(path, path, cast("Look", look), True, lambda: True, lambda: matches)
        if difference and (target := self._behind_own_links(path, look)) != path:  # another worker's
            return self._check_unseen(unseen._replace(path=target, is_relative=_is_within(target, self._folder)))
        return difference

    def _may_only_the_caller(self, change: str, path: str) -> bool:
        folder, uid = os.path.dirname(path), self._caller.account()[0]

        def is_an_owner(account: int, *paths: str) -> bool:
            return account in (os.lstat(each).st_uid for each in paths)

        with contextlib.suppress(OSError):
            if self._find_anew(folder, "inode").detail != (status := os.stat(folder)).st_ino:
                return False
            if change == CHANGE_MODE:
                return not uid or is_an_owner(uid, path)
            if self._find_anew(folder, "write").kind == "no permission":
                return False
            if status.st_mode & stat.S_ISVTX and os.path.lexists(path) and not is_an_owner(os.geteuid(), path, folder):
                return not uid or is_an_owner(uid, path, folder)
            return not os.access(folder, os.W_OK)
        return False

    def _has_emptied(self, path: str, found: tuple[str, object]) -> bool:
        """The file may have its old size again."""
        return found[0] == "a file" and self._is_the_jobs(path, "stat")

    def _check_answer(self, unseen: UnseenLook) -> str:
        """To a question about a name that has been made or removed since. `cp` and `rm` ask just as `test` does."""
        path, look = unseen.path, cast("Look", unseen.look)
        if unseen.born_at > self._script_began_at or self._ask(questions.Find(path, look))[:2] == unseen.found:
            return ""
        if (target := self._behind_own_links(path, look)) != path:
            return self._check_unseen(unseen._replace(path=target, is_relative=_is_within(target, self._folder)))
        if self._is_shared(path):
            return ""
        return self._describe(path, "a program then made, moved or removed, and which was not as the caller's")

    def _check_changed(self, path: str, *, was_there: bool) -> str:
        """What the task found there can no longer be compared."""
        if self._is_shared(path):
            return ""
        if was_there:
            return (
                f"fn or op read {path!r} in this node's copy of the caller's working folder, {self._folder}. It was "
                "changed, moved or removed before it could be compared with the caller's. "
                "Work on a copy of the file (`cp` for `mv` or `ln`), or run from a folder that the nodes share."
            )
        is_alike = self._find_anew(path, "digest") in (Found("nothing"), find(path, "digest"))
        return "" if is_alike else self._describe(path, "the caller has, and this node lacked")

    def _is_shared(self, path: str) -> bool:
        """Whether the caller has seen the change too, in the file or in the folder that it has left."""
        there = next(filter(os.path.exists, (path, *map(str, PurePath(path).parents))))
        before, theirs, after = find(there, "inode"), self._find_anew(there, "inode"), find(there, "inode")
        return (
            bool(theirs.version)
            and before.detail == theirs.detail
            and before.version <= theirs.version <= after.version
        )

    def _find_at_home(self, path: str, look: Look) -> Found:
        return self._ask(questions.Find(f"{self._home}/{path}", look))

    def _find_anew(self, path: str, look: Look) -> Found:
        return self._ask(questions.Find(path, look, new_token()))

    def _check(
        self,
        path: str,
        theirs: str,
        look: Look,
        is_in_the_folder: bool,
        is_the_users: Callable[[], bool],
        pattern: Callable[[], Callable[[str], object]],
    ) -> str:
        if look == "write" and not os.path.lexists(path):
            path, theirs = os.path.dirname(path) or ".", os.path.dirname(theirs)
        is_lost = is_in_the_folder and bool(missing_folder)
        found = Found("nothing") if is_lost else find(path, look)
        if found.kind == "no permission":
            is_checked = is_in_the_folder or look != "write" or self._is_a_guest
        else:
            is_in_doubt = is_in_the_folder and not (self._is_proved or self._is_compared(theirs))
            is_checked = is_in_doubt and (look != "write" or found.kind == "nothing")
        if not is_checked or self._passed.get((theirs, look)) == found or not is_the_users():
            return ""
        if os.getpid() != self._pid:  # A fork cannot ask.
            return self._describe(theirs, "this node lacks") if is_lost else ""
        # The node repeats an earlier answer, and on a shared disk other items may have changed the file since.
        for token in ("", *(secrets.token_hex(8) for _ in range(2))):
            if not (how := self._how_it_differs(path, theirs, look, found, token, pattern())):
                if look != "list":  # Another pattern may meet other names.
                    self._passed[theirs, look] = found
                return ""
            found = found if is_lost else find(path, look)
        if found.kind == "no permission":
            return _refusal(look if look in _ACCESS.values() else "look at", os.path.normpath(theirs))
        return self._describe(theirs, how)

    def _how_it_differs(
        self, path: str, theirs: str, look: Look, found: Found, token: str, matches: Callable[[str], object]
    ) -> str:
        expected = self._ask(questions.Find(theirs, look, token))
        if found.kind in ("nothing", "no permission") or expected.kind == "no permission":
            is_alike = expected.kind in (found.kind, "no permission")
            return "" if is_alike else f"is {expected.kind} for the caller, and gives {found.kind} on this node"
        if (expected.kind, found.kind) == ("nothing", "a folder") and self._has_asked_for(path):
            expected = Found("a folder", frozenset() if look == "list" else None)
        if look == "list" and found.kind == expected.kind == "a folder":
            odd = set(filter(matches, found.detail ^ expected.detail))
            names = odd & expected.detail or {name for name in odd if not self._is_the_jobs(f"{path}/{name}", "lstat")}
            return f"has {min(names)!r} only for the caller or only on this node" if names else ""
        if found == expected or self._is_the_jobs(path, look):
            return ""
        if found.kind != expected.kind:
            return f"is {expected.kind} for the caller, and {found.kind} on this node"
        if found.detail == expected.detail and (
            look != "read"
            or find(path, "digest") == self._ask(questions.Find(theirs, "digest", token or expected.version))
        ):
            return ""
        return "has other contents on this node"

    def _has_asked_for(self, folder: str) -> bool:
        return any(_is_within(each, os.path.abspath(folder)) for each in self._asked_for.copy())

    def _is_the_jobs(self, path: str, look: Look) -> bool:
        """Whether this worker has made or emptied it, or it was born during the job, as other workers' files are."""
        follows = look != "lstat"
        born_at = birth_of_contents(path) if look == "read" else birth_of(path, follows=follows)
        try:
            inode = inode_of(path, follows=follows)
        except OSError:  # Another item has removed it.
            return True
        return (self._is_traced and tracing.ask("tell", "has_made", inode)) or born_at > self._began_at

    @functools.cached_property
    def _began_at(self) -> float:
        """By this machine's clock, and never too early."""
        age_s = self._ask(questions.Age())
        return time.time() - age_s

    @functools.cached_property
    def _script_began_at(self) -> float:
        """A loop would find what earlier calls have left too."""
        age_s = self._ask(questions.ScriptsAge())
        return time.time() - age_s

    def _for_the_caller(self, path: str) -> tuple[str, bool]:
        """The caller's name for the path, unless it is the machine's own, and whether it belongs to the folder."""
        nowhere = NOWHERE.replace("self", str(os.getpid()))
        try:
            start = "/" if os.path.isabs(path) else os.getcwd()
        except OSError:
            return "", False
        whole = os.path.join(start, path)
        if whole.startswith(nowhere):
            return os.path.normpath(self._folder + whole.removeprefix(nowhere)), True
        if any(_is_within(os.path.normpath(whole), each) for each in self._not_ours):
            return "", False
        if start == self._folder and not os.path.isabs(path):
            return whole, True
        is_beneath = _is_within(whole, self._folder) or _is_within(os.path.realpath(whole), self._folder)
        return whole, is_beneath and self._folder != "/"  # A container's working folder often is that.

    def _describe(self, path: str, how: str) -> str:
        cause = "lacks" if missing_folder else "has other files in"
        return (
            f"fn or op looked at {path!r}, which {how}: it {cause} the caller's working folder, "
            f"{with_its_stranger(self._folder)}. Run from a folder that the nodes share, or pass what the files hold."
        )


def _refusal(action: str, path: str) -> str:
    advice = "Give that account the right, as through a group that you share, or use a folder that is open to it."
    return (
        f"fn or op has no permission to {action} {path!r} on this node, although the caller has. "
        f"Workers run under the node's account, {account_name(os.geteuid())}. "
        + ("Set the mode before the call." if action == CHANGE_MODE else advice)
    )


def _is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder.rstrip('/')}/")


def _is_a_librarys(path: str, *, may_be_hidden: bool) -> bool:
    return "__pycache__" in path or (may_be_hidden and "/." in path.replace("/./", "/").replace("/../", "/"))


def _is_closed_and_given(path: str, look: Look) -> bool:
    """A hidden folder is not a library's own if the call into the library has named it."""
    if look == "write" or find(path, look).kind != "no permission":
        return False
    hidden = {each for each in PurePath(os.path.normpath(path)).parts if each.startswith(".")}
    given = (os.fspath(each) for each in given_to_the_library(is_library_module) if isinstance(each, str | PurePath))
    is_given = hidden and any(all(f"/{name}" in each for name in hidden) for each in given)
    return bool(is_given) and _is_the_users(path, look, may_be_a_librarys=False)


def _is_importing() -> bool:
    """The top level of a user's module that only workers import does not count, since its values stand."""
    guard = import_guard.of_this_thread()
    top_level = (guard.module, "<module>") if guard and not guard.is_callers else None
    frames = itertools.takewhile(lambda each: each != top_level, callers())
    return any(module.startswith("importlib") and name == "_find_and_load" for module, name in frames)


def _is_the_users(path: str, look: Look, *, may_be_a_librarys: bool) -> bool:
    """What an import finds is replaced by the caller's, and libraries keep settings and caches of their own."""
    if _is_importing():
        return False
    for module, name in [(module, name) for module, name in callers() if module != __name__]:
        if module == import_guard.__name__ and look in ("stat", "lstat"):
            return False
        if top_of(module) not in sys.stdlib_module_names:
            if top_of(module) == "treefold" and not module.startswith(("treefold._ops", "treefold._libraries")):
                continue
            is_its_own = _is_a_librarys(path, may_be_hidden=may_be_a_librarys)
            return not (is_library_module(module) and (is_its_own or path.endswith(".py")))
        if module in _READS_SOURCES or name in ("makedirs", "mkdir"):
            return False
        if module == "shutil" and name in ("copy", "copy2", "copyfile") and look in ("stat", "lstat"):
            return False  # It asks about its target too. Its source is checked when it is opened.
    return threading.current_thread() is not threading.main_thread()  # A pool's thread has no frame of the user's.


@functools.cache
def _trace() -> bool:
    """Whether the system allows it."""
    try:
        tracing.watch()
        tracing.ask("observe", UnseenLooks())
    except OSError:
        return False
    return True


@functools.cache
def _trace_modes_too() -> bool:
    if is_traced := _trace():
        stop_at_changes_of_modes()
    return is_traced


@functools.cache
def _install() -> None:
    sys.addaudithook(_audit)
    for name in (
        "access",
        "lstat",
        "open",
        "readlink",
        "stat",
    ):  # They raise no audit event, or one that leaves out `dir_fd`.
        vars(os)[name] = vars(posix)[name] = _Noticed(getattr(os, name))


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open":
        path, _, flags = arguments
        if not flags & (os.O_DIRECTORY | os.O_PATH):
            Looks.notice(path, "write" if flags & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL) else "read", is_opening=True)
    elif event in guests.STARTS:
        Looks.notice_program(arguments[guests.STARTS[event]])
    elif event == "os.mkdir":
        Looks.notice_mkdir(arguments[0])
    elif event == "os.rename":
        Looks.notice_rename(arguments[1])
    elif event in ("os.listdir", "os.scandir"):
        Looks.notice(arguments[0], "list")


class _Noticed(WrappedCall):
    def __call__(self, path: Any, *arguments: Any, **options: Any) -> Any:
        if options.get("dir_fd") is not None:
            with unnoticed():
                return self.function(path, *arguments, **options)
        if Looks._in_force and self.function.__name__ != "open":
            follows = self.function.__name__ not in ("lstat", "readlink") and options.get("follow_symlinks", True)
            mode = arguments[0] if arguments else options.get("mode", 0)
            for look in [each for bit, each in _ACCESS.items() if mode & bit] or ["stat" if follows else "lstat"]:
                Looks.notice(path, look)
        return self.function(path, *arguments, **options)
