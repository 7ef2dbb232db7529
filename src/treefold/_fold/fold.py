"""The tree's value of a run of items."""

import contextlib
import functools
import operator
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import numpy as np

from treefold._fold.associativity import REMEDY, TRIAL_ITEMS, Trial
from treefold._fold.initial import NO_INITIAL, PYTHON_NUMBERS, is_plain_sum, promote
from treefold._fold.notes import add_note, note_place, noting_place
from treefold._fold.numerics import SMALLEST, default_float_state, one_thread, reset_float_state
from treefold._fold.objects import ATOMS
from treefold._fold.ownership import Ownership
from treefold._values.elementwise import ELEMENTWISE, LEAFWISE_ADD, combine_owned, elementwise_name
from treefold._values.window import densify

_PRODUCTS = (operator.mul, operator.imul, np.multiply)

Observers = Mapping[int, Callable[[Any], object]]
"""What to call with the values of some items, by index. They may not keep or change them."""


class Folder:
    def __init__(
        self, fn: Callable[[Any], Any], op: Callable[[Any, Any], Any], initial: Any = NO_INITIAL, check_op: bool = False
    ) -> None:
        """`initial` is only read, for its types and for the trial of `op`."""
        self.fn = fn
        self.op = op
        self.op_name = elementwise_name(op)
        self.ownership = Ownership(op)
        self.first_values: dict[int, Any] = {}
        """Copies for the trial of `op`, by index."""
        self._initial, self._check_op = initial, check_op
        self._op_in_place = functools.partial(combine_owned, self.op_name) if self.op_name else op
        self._leafwise = self.op_name == LEAFWISE_ADD
        self._promote = None
        is_a_sum = self.op_name and ELEMENTWISE[self.op_name].ufunc is np.add
        if initial is not NO_INITIAL and (is_a_sum or any(op is each for each in _PRODUCTS)):
            self._promote = functools.partial(promote, initial, leafwise=self._leafwise)

    def fold(self, items: Iterable[Any], start: int, observers: Observers | None = None) -> Any:
        """The value of the span that begins at `start`. `items` is not empty."""
        fn, tiny, ownership, widen = self.fn, SMALLEST, self.ownership, self._promote
        # One finished subtree for each bit that is set in `done`, the longest first.
        stack: list[Any] = []
        done = 0
        reset_float_state()
        for item in items:
            try:
                stack.append(fn(item))
                if 1.0 + tiny != 1.0 - tiny or not tiny + tiny:
                    reset_float_state()
                if widen and type(stack[-1]) not in PYTHON_NUMBERS:
                    stack.append(widen(stack.pop()))
                if observers and start + done in observers:
                    observers[start + done](stack[-1])
                if type(stack[-1]) not in ATOMS:
                    ownership.make_private(stack, -1)
            except BaseException as error:
                note_place(error, f"fn on item {start + done}")
                raise
            if self._check_op and start + done < TRIAL_ITEMS:
                self._keep_for_the_trial(start + done, stack[-1])
            done += 1
            stop, width = start + done, 1
            while not done & width:
                self.merge_last_two(stack, (stop - 2 * width, stop - width, stop))
                width *= 2
        boundary = done & done - 1
        while len(stack) > 1:
            first = boundary & boundary - 1
            self.merge_last_two(stack, (start + first, start + boundary, start + done))
            boundary = first
        return stack.pop()

    def merge_last_two(self, stack: list[Any], bounds: tuple[int, int, int]) -> None:
        """`bounds` are the left operand's start, the right one's start, and its stop."""
        if self._check_op and bounds[::2] == (0, TRIAL_ITEMS):
            self.try_op()
        try:
            stack.append(self._op_in_place(stack.pop(-2), stack.pop()))
            if 1.0 + SMALLEST != 1.0 - SMALLEST or not SMALLEST + SMALLEST:
                reset_float_state()
            if type(stack[-1]) not in ATOMS:
                self.ownership.make_private(stack, -1, by_op=True)
        except BaseException as error:
            note_place(error, _merge_place(*bounds))
            if isinstance(error, TypeError | AttributeError) and self._initial is not NO_INITIAL and not self.op_name:
                add_note(error, f"`initial` is used last, and is not op's left argument here. {REMEDY}")
            raise

    def finish(self, initial: Any, root: Any) -> Any:
        """`op(initial, root)` as a dense value. Both are consumed, so `initial` is a copy made by `self.ownership`."""
        if initial is not NO_INITIAL:
            pinned = contextlib.nullcontext() if self.op_name else one_thread()
            with noting_place("op on `initial` and the value of all the items"), default_float_state(), pinned:
                root = self._op_in_place(initial, root)
        return densify(root)

    def try_op(self) -> None:
        """Call when the first items have all been mapped. It does nothing a second time."""
        values, self.first_values = self.first_values, {}
        trial = Trial(self.op, self._initial)
        trial.on_first_values([trial.operand(values[index]) for index in sorted(values)])
        reset_float_state()

    def _keep_for_the_trial(self, index: int, value: Any) -> None:
        if not (self.op_name and is_plain_sum(self._initial, value, leafwise=self._leafwise)):
            self.first_values[index] = self.ownership.copy(value)


def _merge_place(start: int, middle: int, stop: int) -> str:
    return f"op on the values of items [{start}, {middle}) and [{middle}, {stop})"
