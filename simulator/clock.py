"""Virtual time, and processes that can be paused and killed. A thread is a generator that yields what it waits for."""

import heapq
import itertools
from collections.abc import Callable, Generator


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self._events: list = []
        self._order = itertools.count()

    def after(self, delay_s: float, action: Callable, *args) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action, args))

    def run(self, seconds: float, until: Callable[[], bool] = bool) -> None:
        end, events = self.now + seconds, self._events
        while not until():
            if not events or events[0][0] > end:
                self.now = end
                return
            self.now, _, action, args = heapq.heappop(events)
            action(*args)


class Process:
    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self.alive, self.paused = True, False
        self._held: list = []

    def run(self, action: Callable, *args) -> None:
        if self.paused:
            self._held.append((action, args))
        elif self.alive:
            action(*args)

    def after(self, delay_s: float, action: Callable, *args) -> None:
        self.clock.after(delay_s, self.run, action, *args)

    def resume(self) -> None:
        held, self._held, self.paused = self._held, [], False
        for action, args in held:
            self.after(0, action, *args)


class Signal:
    """A thread that yields `signal, seconds` wakes at the next `notify`, or after that long."""

    def __init__(self) -> None:
        self.waiting: dict[Thread, int] = {}

    def notify(self) -> None:
        for thread, turn in self.waiting.items():
            thread.process.after(0, thread.step, turn)
        self.waiting.clear()


Steps = Generator[float | tuple[Signal, float]]


class Thread:
    def __init__(self, process: Process, steps: Steps) -> None:
        self.process, self._steps, self._turn = process, steps, 0
        process.after(0, self.step, 0)

    def step(self, turn: int) -> None:
        if turn == self._turn:
            self._turn += 1
            wait = next(self._steps, None)
            if isinstance(wait, tuple):
                signal, wait = wait
                signal.waiting[self] = self._turn
            if wait is not None:
                self.process.after(wait, self.step, self._turn)

    def cancel(self) -> None:
        self._turn = -1
        self._steps.close()


class Scope:
    """Threads that end together."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._threads: list[Thread] = []

    def start(self, steps: Steps) -> None:
        self._threads.append(Thread(self._process, steps))

    def cancel(self) -> None:
        while self._threads:
            self._threads.pop().cancel()
