"""What a worker tells its guards, and asks them. `_worker/guards` lists them, and `_guards` has them.

A hook that gives a `Check` looks before its `yield` and after it, and raises to refuse. So it runs inside the task that
it vouches for, and no fault can skip it.
"""

import contextlib
import types
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from importlib.machinery import ModuleSpec
from typing import NamedTuple

from treefold._engine.supervision.protocol import Compute
from treefold._python.contexts import around_users_code
from treefold._shipping.pack.cache_refusals import Cached
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._shipping.pack.modules import ModuleFile
from treefold._shipping.pack.packages import Builds
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.settings import Settings
from treefold._system.lifetimes import Lifetime, State

Check = contextlib.AbstractContextManager[None]
NO_CHECK: Check = contextlib.nullcontext()


class Import(NamedTuple):
    """Of one of the user's modules."""

    module: types.ModuleType
    file: ModuleFile
    settings: Settings
    """The job's."""

    @property
    def is_callers(self) -> bool:
        """Whether the caller has imported it too."""
        return self.file.is_loaded


class Repeat(NamedTuple):
    """Of a cached call that the caller has made."""

    cached: Cached
    is_compared: bool
    """Whether its value will be, with the caller's."""
    settings: Settings


@dataclass
class Task:
    order: Compute
    jobs: list[str]
    """The id of its job, and those of the call's earlier runs."""
    ask: Ask
    position: memoryview
    is_retried: Callable[[BaseException], bool]
    workers_own: Collection[int]
    """Descriptors."""
    temp_folder: str
    """The worker's own."""
    has_checkpoint: bool
    is_used: bool
    """Whether the worker began with another call."""
    is_shared: bool
    """Whether the worker has another job too."""
    ignored_files: IgnoredFiles = field(default_factory=IgnoredFiles)
    """The executor fills it in."""
    copied_folder: str = ""
    """The caller's working folder, if this node may have only a copy. The outermost guard fills it in."""


class Guard(State):
    """Each overrides the hooks that it needs."""

    def install(self) -> None:
        """As the worker starts."""

    # Import. These may come from any thread, and between tasks.

    def importing(self, what: Import) -> Check:
        return NO_CHECK

    def running_a_module(self, what: Import) -> Check:
        """Inside `importing`, once the other modules are as their imports left them."""
        return NO_CHECK

    def is_repeating_an_import(self) -> bool:
        """Whether this thread is in a module that the caller has imported too."""
        return False

    def watches_libraries(self) -> bool:
        """Whether it needs `importing_a_library` in this thread."""
        return False

    def importing_a_library(self) -> Check:
        return NO_CHECK

    def before_a_package(self, spec: ModuleSpec) -> None:
        """An installed one."""

    def before_a_submodule(self, top: str) -> None:
        """Of a library."""

    def after_a_library(self, name: str) -> None:
        """One that has settings, or hooks in the table of libraries."""

    def after_a_failed_import(self, top: str) -> None:
        """It was not found."""

    # Load. A job loads in its first task.

    def before_loading(self) -> None:
        """The job's variables and search path are known, and none of its code has run."""

    def before_a_later_part(self, builds: Builds) -> None:
        """Its code names those."""

    def setting_up(self) -> Check:
        return NO_CHECK

    def repeating_a_call(self, call: Repeat) -> Check:
        return NO_CHECK

    def on_other_files(self, difference: str) -> None:
        """The loader is about to raise that, and user code may catch it."""

    # Task

    def is_spent(self) -> bool:
        """Whether the worker may begin no further task."""
        return False

    def is_outdated(self, *, is_idle: bool) -> bool:
        """Before another call's first task: whether a new worker would differ. An idle one has no job loaded."""
        return False

    def is_bound(self) -> bool:
        """Whether the worker may serve only the job that it is on."""
        return False

    def during_a_task(self, task: Task) -> Check:
        """It covers loading too."""
        return NO_CHECK

    def computing(self, task: Task) -> Check:
        """Once the job has loaded: around the map or the merge, and the encoding of its values."""
        return NO_CHECK

    def mapping(self) -> Check:
        """Around the items, inside all other checks."""
        return NO_CHECK

    # Unload

    def before_unloading(self) -> None:
        """The job's objects still have their globals."""

    def after_unloading(self) -> bool:
        """False if something outlives the job, so that the worker has to end."""
        return True


class Guards(Guard):
    """Those in force, as one."""

    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.all: list[Guard] = []
        """The outermost comes first. Its refusal has the last word."""

    def install(self) -> None:
        for each in self.all:
            each.install()

    def importing(self, what: Import) -> Check:
        return _nested(each.importing(what) for each in self.all)

    def running_a_module(self, what: Import) -> Check:
        return _nested(each.running_a_module(what) for each in self.all)

    def is_repeating_an_import(self) -> bool:
        return any(each.is_repeating_an_import() for each in self.all)

    def watches_libraries(self) -> bool:
        return any(each.watches_libraries() for each in self.all)

    def importing_a_library(self) -> Check:
        return _nested(each.importing_a_library() for each in self.all)

    def before_a_package(self, spec: ModuleSpec) -> None:
        for each in self.all:
            each.before_a_package(spec)

    def before_a_submodule(self, top: str) -> None:
        for each in self.all:
            each.before_a_submodule(top)

    def after_a_library(self, name: str) -> None:
        for each in self.all:
            each.after_a_library(name)

    def after_a_failed_import(self, top: str) -> None:
        for each in self.all:
            each.after_a_failed_import(top)

    def before_loading(self) -> None:
        for each in self.all:
            each.before_loading()

    def before_a_later_part(self, builds: Builds) -> None:
        for each in self.all:
            each.before_a_later_part(builds)

    def setting_up(self) -> Check:
        return _nested(each.setting_up() for each in self.all)

    def repeating_a_call(self, call: Repeat) -> Check:
        return _nested(each.repeating_a_call(call) for each in self.all)

    def on_other_files(self, difference: str) -> None:
        for each in self.all:
            each.on_other_files(difference)

    def is_spent(self) -> bool:
        return any(each.is_spent() for each in self.all)

    def is_outdated(self, *, is_idle: bool) -> bool:
        return any(each.is_outdated(is_idle=is_idle) for each in self.all)

    def is_bound(self) -> bool:
        return any(each.is_bound() for each in self.all)

    def during_a_task(self, task: Task) -> Check:
        for each in self.all:
            if each.lifetime is Lifetime.TASK:
                type(each).__init__(each)
        return _nested(each.during_a_task(task) for each in self.all)

    def computing(self, task: Task) -> Check:
        return _nested(each.computing(task) for each in self.all)

    def mapping(self) -> Check:
        return _nested(each.mapping() for each in self.all)

    def before_unloading(self) -> None:
        for each in self.all:
            each.before_unloading()

    def after_unloading(self) -> bool:
        verdicts = [each.after_unloading() for each in self.all]  # Each has to hear of it.
        return all(verdicts)


guards = Guards()


@around_users_code
def _nested(checks: Iterable[Check]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for each in checks:
            if each is not NO_CHECK:
                stack.enter_context(each)
        yield
