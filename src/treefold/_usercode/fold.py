"""The tree's value of a run of items. Workers and `serial_map_reduce` both compute it here."""

import functools
from collections.abc import Callable, Iterable
from typing import Any

from treefold._usercode.failure import note_place
from treefold._usercode.floats import SMALLEST, reset_float_state
from treefold._usercode.initial import check_widening
from treefold._usercode.ownership import ATOMS, make_private
from treefold._values.elementwise import combine_owned, elementwise_name

_WIDEST_RECHECKED = 64
"""Looking through every long list that `op` joins, at every level, would cost more than the joins."""


class Folder:
    def __init__(self, fn: Callable[[Any], Any], op: Callable[[Any, Any], Any], initial_types: Any) -> None:
        self.fn = fn
        self.op = op
        self.op_name = elementwise_name(op)
        self._op_in_place = functools.partial(combine_owned, self.op_name) if self.op_name else op
        self._initial_types = initial_types

    def fold(self, items: Iterable[Any], start: int) -> Any:
        """The value of the span that begins at `start`. `items` is not empty."""
        fn, op, op_in_place, atoms, tiny = self.fn, self.op, self._op_in_place, ATOMS, SMALLEST
        op_is_users = self.op_name is None
        # One finished subtree for each bit that is set in `done`, the longest first.
        stack: list[Any] = []
        push, pop = stack.append, stack.pop
        done = 0
        reset_float_state()
        for item in items:
            try:
                push(fn(item))
                if 1.0 + tiny != 1.0 - tiny or not tiny + tiny:
                    reset_float_state()
                if type(stack[-1]) not in atoms:
                    make_private(stack, -1)
            except BaseException as error:
                note_place(error, f"fn on item {start + done}")
                raise
            done += 1
            if done & 1:
                if done == 1 and self._initial_types is not None:
                    check_widening(self._initial_types, stack[0], op, start)
                continue
            width = 1
            try:
                while not done & width:
                    if type(stack[-1]) in atoms:
                        push(op(pop(-2), pop()))
                    else:
                        push(op_in_place(pop(-2), pop()))
                    if op_is_users:
                        if 1.0 + tiny != 1.0 - tiny or not tiny + tiny:
                            reset_float_state()
                        if type(stack[-1]) not in atoms:
                            make_private(stack, -1, _WIDEST_RECHECKED)
                    width += width
            except BaseException as error:
                stop = start + done
                note_place(error, _merge_place(stop - 2 * width, stop - width, stop))
                raise
        left_over = done
        while len(stack) > 1:
            left_over &= left_over - 1
            first = start + (left_over & left_over - 1)
            self.merge_last_two(stack, _merge_place(first, start + left_over, start + done))
            if op_is_users and type(stack[-1]) not in atoms:
                make_private(stack, -1, _WIDEST_RECHECKED)
        return pop()

    def merge_last_two(self, stack: list[Any], place: str) -> None:
        try:
            stack.append(self._op_in_place(stack.pop(-2), stack.pop()))
            reset_float_state()
        except BaseException as error:
            note_place(error, place)
            raise


def _merge_place(start: int, middle: int, stop: int) -> str:
    return f"op on the values of items [{start}, {middle}) and [{middle}, {stop})"
