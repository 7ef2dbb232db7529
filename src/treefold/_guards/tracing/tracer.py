"""The process that stops a worker and its descendants at their system calls. A worker has at most one.

It *guards* a thread while that runs code again, and then stops it at every call. It *watches* a whole worker for good,
and then a seccomp filter picks the calls. A seccomp listener would be simpler, but a signal can then make `stat` fail,
and so change an answer. It *follows* the programs that `fn` starts, and a worker that may write files, for its `Fence`.
A worker may be waiting for it to start, so it imports little.
"""

import contextlib
import ctypes
import errno
import fcntl
import functools
import os
import pickle
import signal
import time
import weakref
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple, NoReturn, Protocol, cast

from treefold._engine.supervision.lease import NotAllowed
from treefold._guards.tracing import late_filter, private_maps
from treefold._guards.tracing.any_write import AnyWrite
from treefold._guards.tracing.damage import Damage
from treefold._guards.tracing.dry_run import DryRun
from treefold._guards.tracing.fence import Fence
from treefold._guards.tracing.interruptions import STOP_SIGNALS, Interruptions, shield
from treefold._guards.tracing.late_cut import LateCut
from treefold._guards.tracing.new_output import NewOutput
from treefold._guards.tracing.programs import UNSEEN, FollowedPrograms, Origin, Used
from treefold._guards.tracing.set_up import Outcome, SetUp
from treefold._guards.tracing.system_calls import (
    CHANGE_MODES,
    MACHINES,
    SHIELDED,
    bytes_at,
    names_of_calls,
    path_of,
    ptrace,
    put_bytes,
)

REQUEST, ANSWERED, MESSAGE_BYTES = 0x7F01D, b"!", 1 << 16
"""A traced thread asks by a `faccessat` with this descriptor, a buffer and a length. The answer replaces the pickle."""

_CONTINUE, _DETACH, _TO_THE_CALL, _GET_MESSAGE = 7, 17, 24, 0x4201
_GET_REGISTERS, _SET_REGISTERS, _SEIZE, _INTERRUPT, _LISTEN = 0x4204, 0x4205, 0x4206, 0x4207, 0x4208
_MARK_CALLS, _AT_A_CALL = 1, signal.SIGTRAP | 0x80
_FOLLOW_ALL, _STOP_FOR_SECCOMP, _KILL_AT_EXIT = 0x1E, 0x80, 1 << 20
_BIRTHS, _EXECUTED, _FILTERED, _STOPPED, _ANY_CHILD = (1, 2, 3), 4, 7, 128, 0x40000000
_OPTIONS = _FOLLOW_ALL | _MARK_CALLS | _STOP_FOR_SECCOMP | _KILL_AT_EXIT
_SET_OPTIONS, _STOP_AT_EXIT, _EXITING = 0x4200, 0x40, 6
_IDLE_S = 0.5  # Another import often follows.
_KEPT_S = 10.0  # So does another call, with its trial of `op`. To start a tracer costs more than a tiny job.
_REST_S = 86400.0
_HELD_S, _TICKS_OF_WORK = 1.0, 3
_CALLS_BEFORE_A_FILTER = 1000  # Of one thread in a set-up. To stop at them takes about 0.1 s.

_Guard = Damage | AnyWrite | SetUp
Orders = tuple[Any, ...]
"""For a guard: a key that stands for it, its class, and that one's arguments."""


class Skipped(NamedTuple):
    """A call that names a path is not made, and ends with this error number, or 0."""

    error: int


class Diverted(NamedTuple):
    """A call gets another path as this argument."""

    argument: int
    path: str


Verdict = Callable[[int], None] | LateCut | Skipped | Diverted | None


class Observer(Protocol):
    def called(self, thread: int, call: str, arguments: Sequence[int]) -> Verdict:
        """The call has yet to take effect. A function that this gives is told its error number, or 0, as it returns."""

    def executed(self, thread: int) -> None: ...

    def lose_sight(self, why: str) -> None: ...


def become_the_tracer(
    arrivals: int,
    replies: int,
    make_fence: Callable[[], Fence | None],
    kept: Collection[int] = (),
    make_observer: Callable[[], Observer] | None = None,
    *,
    was_dormant: bool = False,
) -> NoReturn:
    """It is no child of the worker's, whose code may wait for all of those. It ends with the last that it traces."""
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        try:
            if not was_dormant and os.fork():
                os._exit(0)
        except BlockingIOError as error:
            os._exit(error.errno or 1)
        for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, arrivals, replies, *kept}:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        tracer = SystemCallTracer([make_observer()] if make_observer else [], make_fence())
        fcntl.fcntl(arrivals, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(arrivals, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
        if not was_dormant:
            os.write(replies, b"%d" % os.getpid())
        tracer.serve(arrivals, replies, has_served=was_dormant)
    finally:
        os._exit(0)


class SystemCallTracer:
    def __init__(self, observers: list[Observer], fence: Fence | None = None) -> None:
        self._machine, self._observers, self._is_watching = MACHINES[os.uname().machine], observers, False
        self._names, self._interruptions = names_of_calls(self._machine), Interruptions()
        self._registers = (ctypes.c_uint64 * self._machine.register_count)()
        self._threads: dict[int, _Guard | None] = {}
        """Each with its guard."""
        self._guards: dict[object, _Guard] = {}
        """Those whose code is under way."""
        self._orders: weakref.WeakKeyDictionary[_Guard, Orders] = weakref.WeakKeyDictionary()
        self._held: dict[int, tuple[AnyWrite, float, int]] = {}
        """Other threads that are about to write. With each: since when, and the guarded thread's CPU time then."""
        self._kept_until, self._programs = 0.0, FollowedPrograms(self._machine)
        self._set_up: SetUp | None = None
        """The one that is under way. It follows every thread, since a library may leave its files to any."""
        self._with_programs: dict[object, SetUp] = {}
        """Those that have ended, and go on following the programs that they have left to be fed."""
        self._writes: Any = None
        self._reads: Any = None
        self._notes_reads = False
        self._fence = fence
        self._arriving: set[int] = set()
        """Those that are about to ask for something."""
        self._newborn: dict[int, int] = {}
        """The statuses of those that have stopped before their parents, whose guards they inherit."""
        self._refused: dict[int, tuple[list[int], int]] = {}
        """The registers of those that are in a call which is not to be made, and its error number."""
        self._awaited: dict[int, list[Callable[[int], None]]] = {}
        """For those that are in a call, who waits for its outcome."""
        self._installing: dict[int, late_filter.Installing] = {}
        self._filtered: dict[int, bool] = {}
        """Those that may have a late filter, and so cannot be let go. With each: whether it is sure to."""

    def serve(self, arrivals: int, replies: int, *, has_served: bool) -> None:
        """It waits for the first arrival however long that takes, since its worker may be paused."""
        is_idle = False
        while True:
            has_threads = self._serve_stops()
            self._judge_the_held()
            try:
                if thread := int((text := os.read(arrivals, 64)) or 0):
                    os.write(replies, b"%d" % self._admit(thread))
                    has_served = True
                elif not (has_threads or (text and self._is_wanted())):  # A 0 says that no import is to follow.
                    return
            except BlockingIOError:
                if is_idle and has_served and not (has_threads or self._is_wanted()):
                    return
            # Its processor time counts as its worker's, so needless wakes would hide an item that hangs.
            is_lasting = self._is_watching or self._programs.followed or self._follows_the_worker()
            may_rest = is_lasting and has_threads and not (self._held or self._newborn)
            is_idle = not self._is_woken_within(_REST_S if may_rest and is_idle else _IDLE_S)
            for thread in [*self._newborn] if is_idle else ():  # Its parent may have been killed.
                self._born(thread, next(filter(None, self._threads.values()), None), False if self._filtered else None)

    def _is_wanted(self) -> bool:
        is_kept = self._guards or self._programs.used or self._with_programs or time.monotonic() < self._kept_until
        return bool(is_kept or (self._fence and self._fence.is_wanted))

    def _is_woken_within(self, seconds: float) -> bool:
        until, fence = time.monotonic() + seconds, self._fence
        while (left_s := until - time.monotonic()) > 0:
            self.review_the_fence()
            if signal.sigtimedwait({signal.SIGCHLD, signal.SIGIO}, min(left_s, fence.rest_s()) if fence else left_s):
                return True
            for thread in [*fence.held] if fence else ():
                self._stopped(thread, cast("Fence", fence).held.pop(thread))
        return False

    # What a thread may ask for

    def guard(self, thread: int, orders: Orders | None) -> Orders | None:
        """With no orders the thread is let go. Gives those that it had, for `resume`."""
        outer, guard = self._threads[thread], None
        if orders and not (guard := self._guards.get(orders[0])):
            key, kind, *arguments = orders
            guard = self._guards[key] = kind(thread, *arguments)
            self._orders[guard] = orders
            if kind in (AnyWrite, DryRun):
                self._stop_the_others(thread)
        self._threads[thread] = guard
        return self._orders[outer] if outer else None

    def follow(self, thread: int, orders: Orders, earlier: dict[str, int]) -> bool:
        """Begins a `SetUp`, unless the thread has any guard but that of the set-up which calls this one."""
        if (outer := self._threads[thread]) is not self._set_up:
            return False
        self.guard(thread, orders)
        self._set_up = cast("SetUp", self._threads[thread])
        self._set_up.earlier = earlier
        if isinstance(outer, SetUp):
            self._set_up.put_within(outer)
        self._stop_the_others(thread)
        return True

    def follow_a_program(self, thread: int, origin: Origin | None) -> None:
        """The next that the thread starts, or none."""
        self._programs.starting.pop(thread, None)
        if origin:
            self._programs.starting[thread] = origin

    def take_programs(self, thread: int, is_first: bool) -> tuple[list[Used], bool]:
        """With whether any still runs."""
        self._kept_until = time.monotonic() + _KEPT_S
        return self._programs.take(MESSAGE_BYTES // 2, is_first), bool(self._programs.followed)

    def end_a_set_up(self, thread: int, key: object) -> Outcome:
        """Before `end_guard`."""
        own = cast("SetUp", self._guards[key])
        threads = [each for each, guard in self._threads.items() if guard is own]
        return own.end(threads, is_filtered=thread in self._filtered)

    def note_writes(self, thread: int, observer: Observer) -> None:
        self._writes = observer
        self._observers.insert(0, observer)

    def note_reads(self, thread: int, observer: Observer) -> None:
        """Until `take_reads`, every thread stops at every call. A filter would slow the worker for good."""
        self._reads, self._notes_reads = observer, True
        self._stop_the_others(thread)

    def take_reads(self, thread: int) -> list[tuple[str, Any]]:
        self._notes_reads, self._kept_until = False, time.monotonic() + _KEPT_S
        return _as_many_as_fit(self._reads.changes)

    def run_untraced(self, thread: int, function: Callable[..., Any], *arguments: Any) -> Any:
        return function(*arguments)

    def review_the_fence(self, thread: int = 0) -> None:
        if self._fence and self._fence.review(self._seize_the_family):
            for each in self._threads.keys() - {thread}:
                ptrace(_INTERRUPT, each, 0)

    def take_changes(self, thread: int, key: object) -> list[tuple[str, Any]]:
        """As many as fit an answer: of the set-up with that key, or else of `note_writes`."""
        return _as_many_as_fit(getattr(self._guards.get(key) if key else self._writes, "changes", {}))

    def tell_the_set_up(self, thread: int, key: object, method: str, *arguments: Any) -> Any:
        return getattr(self._guards[key], method)(*arguments) if key in self._guards else None

    def has_left_programs(self, thread: int, key: object) -> bool:
        own = self._guards.get(key)
        return any(guard is own and _is_fed(each, thread) for each, guard in self._threads.items())

    def take_emptied(self, thread: int, key: object, is_last: bool, kept: tuple[float, float]) -> tuple[list[str], str]:
        set_up = (self._with_programs.pop if is_last else self._with_programs.get)(key, None)
        return set_up.take_emptied(kept) if set_up else ([], "")

    def resume(self, thread: int, orders: Orders | None) -> None:
        """A thread that an import has started stays guarded after it."""
        self.guard(thread, orders if orders and (orders[0] in self._guards or orders[1] is Damage) else None)

    def is_guarded(self, thread: int) -> bool:
        return bool(self._threads[thread])

    def is_filtered(self, thread: int) -> bool:
        return thread in self._filtered

    def spare(self, thread: int, *paths: str) -> None:
        """What an import may change is nothing that other guarded code may."""
        if isinstance(guard := self._threads.get(thread), Damage):
            guard.own.update(paths)

    def is_spared(self, thread: int, path: str) -> bool:
        return isinstance(guard := self._threads.get(thread), Damage) and path in guard.own

    def end_guard(
        self, thread: int, key: object, staying: Collection[int], outer: Orders | None
    ) -> list[tuple[str, bool]]:
        """Gives the first refusals. Those threads stay guarded, and so do the processes that its code has started."""
        if not (ended := self._guards.pop(key, None)):
            return []
        threads = _threads_beside(thread)
        if frees_all := ended is self._set_up:
            self._set_up = self._set_up.outer if self._set_up else None
            if self._set_up:
                self._threads |= {each: self._set_up for each, guard in self._threads.items() if guard is ended}
                return ended.refusals()
        for each, guard in self._threads.items():
            is_freed = guard is ended and (
                frees_all or (each not in staying if each in threads else _is_of_a_pool(each))
            )
            if is_freed and isinstance(ended, SetUp) and _is_fed(each, thread):
                self._with_programs[key] = ended
            elif is_freed or not guard:
                self._threads[each] = None
                if each != thread and not self._is_watching:
                    ptrace(_INTERRUPT, each, 0)
        if isinstance(ended, AnyWrite | SetUp):
            self._kept_until = time.monotonic() + _KEPT_S
        self.resume(thread, outer)
        return ended.refusals()

    def lift(self, thread: int) -> None:
        """Ends the guards against any write that this thread has left."""
        for guard in self._against_any_write():
            if guard.thread == thread:
                self.end_guard(thread, self._orders[guard][0], (), None)

    def observe(self, thread: int, observer: Observer) -> None:
        self._observers.append(observer)

    def tell(self, thread: int, method: str, *arguments: Any) -> Any:
        """Calls that of the last observer."""
        return getattr(self._observers[-1], method)(*arguments)

    def watch(self, thread: int) -> bool:
        """The worker may install the filter if this succeeds."""
        self._is_watching = True
        return self._seize_the_others(thread)

    def _seize_the_others(self, thread: int) -> bool:
        tried = set[int]()
        while others := _threads_beside(thread) - self._threads.keys() - tried:
            tried |= others
            if any(self._seize(each) and _has_another_tracer(each) for each in others):
                return False
        return True

    def _follows_the_worker(self) -> bool:
        return bool(self._fence and self._fence.follows_the_worker)

    def _seize_the_family(self, process: int) -> bool:
        """With the programs that it has started unseen."""
        with contextlib.suppress(OSError):
            self._seize_the_others(process)
            for child in _children_of(process) - self._threads.keys() if process in self._threads else ():
                if self._programs.adopt(child) and self._seize_the_family(child):
                    self._programs.followed |= dict.fromkeys(_threads_beside(child), UNSEEN)
                    cast("Fence", self._fence).note_a_program()
                    self._programs.note_libraries(child)
                else:
                    self._programs.forget(child)
        return process in self._threads

    def _is_held_by_the_fence(self, thread: int, event: int, number: int) -> bool:
        """`_registers` are the thread's."""
        if not (fence := self._fence) or not fence.sees_every_call or thread in self._installing:
            return False
        if isinstance(self._threads[thread], NewOutput):  # It changes nothing, and a wait would void the trial.
            return False
        register, value = self._machine.at_entry
        code, *arguments = (self._registers[each] for each in self._machine.registers)
        with contextlib.suppress(OSError):  # The thread has been killed, or hides its memory.
            is_brief = number in (signal.SIGCONT, _AT_A_CALL) or (event, number) == (_STOPPED, signal.SIGTRAP)
            is_entering = event == _FILTERED or (number == _AT_A_CALL and self._registers[register] == value)
            try:
                if is_brief and fence.holds_for_its_maps(thread):
                    return True
            except NotAllowed:
                if not is_entering:
                    self._take_its_maps(thread, fence, is_at_a_call=number == _AT_A_CALL)
            if is_entering and thread not in self._refused:
                try:
                    return fence.holds(thread, self._names.get(code, ""), arguments)
                except NotAllowed as error:
                    self._fail_the_call(thread, error.errno or errno.EACCES)
        return False

    def _take_its_maps(self, thread: int, fence: Fence, *, is_at_a_call: bool) -> None:
        if thread in self._refused or thread in self._interruptions.going_on:  # Its registers are not yet its own.
            ptrace(_INTERRUPT, thread, 0)
        elif not private_maps.is_to_restart(self._machine, self._registers):
            maps = fence.take_lost_maps(thread)
            self._installing[thread] = private_maps.make_private(thread, self._machine, self._registers, maps)
            if not is_at_a_call:
                self._go_on_installing(thread)

    def _against_any_write(self) -> list[AnyWrite]:
        return [each for each in self._guards.values() if isinstance(each, AnyWrite)]

    def _stop_the_others(self, thread: int) -> None:
        """A library may leave a write to a thread that was there before, as zarr and polars do."""
        for each in _threads_beside(thread) - {thread}:
            if each in self._threads or not self._seize(each):
                ptrace(_INTERRUPT, each, 0)

    def _guard_beside(self, thread: int) -> AnyWrite | None:
        """For a thread that has none, and has not set its own aside for a library's import."""
        guards = self._against_any_write() if self._guards else []
        return guards[-1] if guards and all(each.thread != thread for each in guards) else None

    def _refuses(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        if guard := self._threads[thread] or self._held.pop(thread, [None])[0]:
            return guard.refuses(thread, call, arguments)
        if (beside := self._guard_beside(thread)) and beside.changed_by(thread, call, arguments):
            self._held[thread] = beside, time.monotonic(), _cpu_ticks(beside.thread)
            return False
        return bool((set_up := self._set_up_beside(thread)) and set_up.refuses(thread, call, arguments))

    def _set_up_beside(self, thread: int) -> SetUp | None:
        return self._set_up if self._set_up and self._set_up.thread != thread else None

    def _only_set_up_of(self, thread: int) -> SetUp | None:
        """Other guards have to see every call."""
        guard = self._threads[thread] or self._guard_beside(thread) or self._set_up_beside(thread)
        return guard if isinstance(guard, SetUp) else None

    def _stops_at_every_call(self, thread: int) -> bool:
        under_way = self._arriving, self._refused, self._awaited, self._interruptions.going_on, self._installing
        if self._notes_reads or any(thread in each for each in under_way) or self._filtered.get(thread) is False:
            return True
        if set_up := self._only_set_up_of(thread):
            return thread not in self._filtered or set_up.wants_another_stop()
        return bool(self._threads[thread] or self._guard_beside(thread))

    def _count_a_call(self, thread: int) -> None:
        """As the thread leaves it."""
        if self._filtered.get(thread) or self._installing or not (set_up := self._only_set_up_of(thread)):
            return
        set_up.calls[thread] = set_up.calls.get(thread, 0) + 1
        machine, registers = self._machine, self._registers
        if set_up.calls[thread] >= _CALLS_BEFORE_A_FILTER and late_filter.can_install(thread, machine, registers):
            del set_up.calls[thread]
            if self._seize_the_others(thread):
                self._filtered |= dict.fromkeys(_threads_beside(thread) & self._threads.keys(), False)
                self._installing[thread] = late_filter.install(thread, machine, registers)
                self._go_on_installing(thread)

    def _go_on_installing(self, thread: int) -> None:
        try:
            next(self._installing[thread])
        except StopIteration as end:
            del self._installing[thread]
            for each in _threads_beside(thread) & self._filtered.keys() if end.value is not None else ():
                if end.value:
                    self._filtered[each] = True
                else:
                    del self._filtered[each]

    def _judge_the_held(self) -> None:
        """Another thread's write waits until the guarded code has ended. If that waits for it, it is that code's."""
        for thread, (guard, since, ticks) in [*self._held.items()]:
            if guard not in self._guards.values():
                del self._held[thread]
            elif time.monotonic() < since + _HELD_S:
                continue
            elif (now := _cpu_ticks(guard.thread)) >= ticks + _TICKS_OF_WORK:
                self._held[thread] = guard, time.monotonic(), now
                continue
            self._stopped(thread, _AT_A_CALL << 8 | 0x7F)

    def _admit(self, thread: int) -> int:
        if not (code := 0 if thread in self._threads else self._seize(thread)):
            self._arriving.add(thread)
            ptrace(_INTERRUPT, thread, 0)
        return code

    def _seize(self, thread: int) -> int:
        # Without a tracer the filtered calls would fail, and `fn` might take that for an answer.
        if ptrace(_SEIZE, thread, _OPTIONS):
            return ctypes.get_errno()
        self._threads[thread] = None
        return 0

    def _serve_stops(self) -> bool:
        """Gives whether any thread is left."""
        with contextlib.suppress(ChildProcessError):
            while True:
                thread, status = os.waitpid(-1, _ANY_CHILD | os.WNOHANG)
                if not thread:
                    return True
                if not os.WIFSTOPPED(status):
                    self._forget(thread)
                    self._programs.forget(thread)
                    for guard in (each for each in self._against_any_write() if each.thread == thread):
                        del self._guards[self._orders[guard][0]]
                elif thread in self._threads:
                    self._stopped(thread, status)
                else:
                    self._newborn[thread] = status
        return False

    def _born(self, thread: int, guard: _Guard | None, is_filtered: bool | None) -> None:
        self._threads[thread] = guard
        if is_filtered is not None:
            self._filtered[thread] = is_filtered
        if status := self._newborn.pop(thread, 0):
            self._stopped(thread, status)

    def _forget(self, thread: int) -> _Guard | None:
        self._held.pop(thread, None)
        if self._fence:
            self._fence.held.pop(thread, None)
        self._interruptions.forget(thread)
        self._arriving.discard(thread)
        self._refused.pop(thread, None)
        self._awaited.pop(thread, None)
        self._newborn.pop(thread, None)
        self._installing.pop(thread, None)
        self._filtered.pop(thread, None)
        return self._threads.pop(thread, None)

    def _stopped(self, thread: int, status: int) -> None:
        event, number, programs = status >> 16, os.WSTOPSIG(status), self._programs
        self.review_the_fence(thread)
        if number == signal.SIGURG and thread in programs.forks:  # It has no pipe to ask by.
            self._arriving.add(thread)
        if event == _EXITING:
            programs.note_libraries(thread)
            ptrace(_CONTINUE, thread, 0)
            return
        if event in _BIRTHS and (child := _message_of(thread)):
            programs.born(
                thread, child, follows_all=self._follows_the_worker() and cast("Fence", self._fence).is_wanted
            )
            self._born(child, self._threads[thread], self._filtered.get(thread))
        elif event == _EXECUTED:  # It has taken the id of its process.
            is_filtered, guard = self._filtered.get(former := _message_of(thread)), self._forget(former)
            self._forget(thread)
            self._born(thread, guard, is_filtered)
        registers = self._registers
        vector = (ctypes.c_size_t * 2)(ctypes.addressof(registers), ctypes.sizeof(registers))
        if event not in _BIRTHS and not ptrace(_GET_REGISTERS, thread, ctypes.addressof(vector), 1):
            before, was_refused = bytes(registers), thread in self._refused
            if self._fence and vector[1] == len(before) and self._is_held_by_the_fence(thread, event, number):
                self._fence.held[thread] = status
                return
            if event == _EXECUTED and former in programs.followed:
                is_free = not (self._is_watching or thread in self._filtered or self._stops_at_every_call(thread))
                programs.executed(former, thread, registers, can_be_let_go=is_free and vector[1] == len(before))
                ptrace(_SET_OPTIONS, thread, _OPTIONS | _STOP_AT_EXIT)
                if self._fence:
                    self._fence.note_a_program()
            try:
                if vector[1] != len(before):
                    raise OSError("fn ran a 32-bit program")
                if was_refused or thread not in self._refused:
                    self._inspect(thread, event, number)
            except Exception as error:
                for observer in self._observers + [self._reads] * self._notes_reads:
                    observer.lose_sight(str(error))
            if before != bytes(registers):
                ptrace(_SET_REGISTERS, thread, ctypes.addressof(vector), 1)
        passed_on = 0 if event or number == _AT_A_CALL or programs.withholds(thread, number) else number
        if thread in self._held:
            return
        if event == _STOPPED and number in STOP_SIGNALS:
            ptrace(_LISTEN, thread, 0)
        elif self._stops_at_every_call(thread):
            ptrace(_TO_THE_CALL, thread, passed_on)
        elif self._is_kept(thread):
            ptrace(_TO_THE_CALL if self._fence and self._fence.sees_every_call else _CONTINUE, thread, passed_on)
        else:
            ptrace(_DETACH, thread, passed_on)
            self._forget(thread)

    def _is_kept(self, thread: int) -> bool:
        kept = self._filtered, self._programs.starting, self._programs.followed
        if self._is_watching or any(thread in each for each in kept):
            return True
        fence = self._fence
        return bool(fence and fence.follows_the_worker and os.path.exists(f"/proc/{fence.worker}/task/{thread}"))

    def _inspect(self, thread: int, event: int, number: int) -> None:
        registers, machine = self._registers, self._machine
        code, *arguments = (registers[each] for each in machine.registers)
        call = self._names.get(code, "")
        observers = (
            [] if isinstance(self._threads[thread], NewOutput | DryRun) else self._observers
        )  # A trial is no item.
        observers = observers[-1:] if call in CHANGE_MODES else observers  # Only the last has asked for those.
        is_entering = number == _AT_A_CALL and registers[machine.at_entry[0]] == machine.at_entry[1]
        if is_entering and self._notes_reads:
            self._reads.called(thread, call, arguments)
        if number == _AT_A_CALL and not is_entering:
            for tell in self._awaited.pop(thread, ()):
                tell(max(-ctypes.c_long(registers[machine.result]).value, 0))
        if event == _EXECUTED:
            for observer in observers:
                observer.executed(thread)
        elif thread in self._installing:
            if number == _AT_A_CALL:
                self._go_on_installing(thread)
        elif (is_entering or event == _FILTERED) and call == "faccessat" and arguments[0] == REQUEST:
            self._answer(thread, *arguments[1:3])
        elif event == _FILTERED and call in SHIELDED:
            self._awaited[thread] = [shield(thread, self._programs.withheld(thread))]
            if call == "recvmsg":
                self._interruptions.keep_header(thread, arguments[1])
        elif event == _FILTERED:
            is_unjudged = thread in self._filtered and thread not in self._refused and self._only_set_up_of(thread)
            if is_unjudged and self._refuses(thread, call, arguments):
                self._fail_the_call(thread)
            for observer in observers if thread not in self._refused else ():
                if isinstance(on_return := observer.called(thread, call, arguments), Skipped):
                    self._fail_the_call(thread, on_return.error)
                elif isinstance(on_return, Diverted):
                    self._divert(thread, {on_return.argument: on_return.path})
                elif on_return:
                    if isinstance(on_return, LateCut):
                        on_return = on_return.begin(thread, call, machine, registers)
                    self._awaited.setdefault(thread, []).append(on_return)
        elif number == _AT_A_CALL and thread in self._refused:
            before, error = self._refused.pop(thread)
            for each in machine.registers[1:3]:
                registers[each] = before[each]
            registers[machine.result] = -error
        elif event in (0, _STOPPED) and machine is MACHINES["x86_64"] and number != _AT_A_CALL:
            is_a_notice = event and number == signal.SIGTRAP  # Every thread has one of a SIGCONT.
            withheld = self._programs.withheld(thread)
            self._interruptions.woken(thread, signal.SIGCONT if is_a_notice else number, registers, withheld)
        elif number == _AT_A_CALL and thread in self._interruptions.going_on:
            self._interruptions.at_the_call(thread, registers)
        elif is_entering and isinstance(dry := self._threads[thread] or self._guard_beside(thread), DryRun):
            self._divert(thread, dry.diverted(thread, call or dry.more_calls.get(code, ""), arguments))
        elif is_entering and call not in ("", "close") and self._refuses(thread, call, arguments):
            self._fail_the_call(thread)
        elif is_entering and call not in ("", "close") and (set_up := self._only_set_up_of(thread)):
            if returned := set_up.in_place.divert(thread, machine, registers):
                self._awaited.setdefault(thread, []).append(returned)
        elif number == _AT_A_CALL and not is_entering:
            self._count_a_call(thread)

    def _divert(self, thread: int, paths: dict[int, str] | None) -> None:
        """The new names go below the thread's stack."""
        if paths is None:
            self._fail_the_call(thread)
        registers, address = self._registers, self._registers[late_filter.STACK_POINTER[self._machine.column]] - 256
        for argument, path in (paths or {}).items():
            put_bytes(thread, address := address - len(name := os.fsencode(path) + b"\0"), name)
            before, registers[at] = registers[at := self._machine.registers[1 + argument]], address
            if at != self._machine.result:
                self._awaited.setdefault(thread, []).append(functools.partial(self._restore, at, before))

    def _restore(self, register: int, value: int, _: object) -> None:
        self._registers[register] = value

    def _fail_the_call(self, thread: int, error: int = errno.EACCES) -> None:
        """No such descriptor or address exists. A container's filter might kill it for a call that does not."""
        self._refused[thread] = [*self._registers], error
        for each in self._machine.registers[1:3]:
            self._registers[each] = -1

    def _answer(self, thread: int, address: int, nbytes: int) -> None:
        self._arriving.discard(thread)
        if not (request := bytes_at(thread, address, nbytes)).startswith(ANSWERED):  # It may stop twice in one call.
            method, *arguments = pickle.loads(request)
            answer: Any = getattr(self, method)(thread, *arguments)
            put_bytes(thread, address, (ANSWERED + pickle.dumps(answer))[:MESSAGE_BYTES])


def _threads_beside(thread: int) -> set[int]:
    """All those of its process."""
    return {*map(int, os.listdir(f"/proc/{thread}/task"))}


def _children_of(process: int) -> set[int]:
    children = set[int]()
    for thread in _threads_beside(process):
        with contextlib.suppress(OSError), open(f"/proc/{process}/task/{thread}/children", "rb") as file:
            children.update(map(int, file.read().split()))
    return children


def _message_of(thread: int) -> int:
    ptrace(_GET_MESSAGE, thread, ctypes.addressof(message := ctypes.c_ulong()))
    return message.value


def _cpu_ticks(thread: int) -> int:
    with contextlib.suppress(OSError), open(f"/proc/{thread}/task/{thread}/stat", "rb") as file:
        return sum(map(int, file.read().rpartition(b")")[2].split()[11:13]))
    return 0


def _is_fed(thread: int, worker: int) -> bool:
    with contextlib.suppress(OSError):
        return (source := path_of(thread, 0)).startswith("pipe:") and source != path_of(worker, 0)
    return False


def _is_of_a_pool(thread: int) -> bool:
    """It goes on to run fn's tasks."""
    with contextlib.suppress(OSError), open(f"/proc/{thread}/cmdline", "rb") as file:
        command = file.read()
        return b"\0from multiprocessing." in command or b"loky.backend." in command
    return False


def _has_another_tracer(thread: int) -> bool:
    """Otherwise it has ended, or is the child of one of ours."""
    with contextlib.suppress(OSError), open(f"/proc/{thread}/status") as status:
        return not any(line.split() in (["TracerPid:", "0"], ["TracerPid:", str(os.getpid())]) for line in status)
    return False


def _as_many_as_fit(changes: dict[str, Any]) -> list[tuple[str, Any]]:
    batch, nbytes = [], 0
    while changes and nbytes < MESSAGE_BYTES // 2:
        batch.append(changes.popitem())
        nbytes += len(pickle.dumps(batch[-1]))
    return batch
