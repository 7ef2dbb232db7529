"""The tree's value of a run of items. Workers and `serial_map_reduce` both compute it here."""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from treefold._usercode.failure import note_place
from treefold._usercode.floats import SMALLEST, reset_float_state
from treefold._usercode.initial import check_widening
from treefold._usercode.ownership import ATOMS, make_private, memo_type
from treefold._values.elementwise import combine_owned, elementwise_name
from treefold._values.window import Window

_WIDEST_RECHECKED = 64
"""Looking through every long list that `op` joins, at every level, would cost more than the joins."""
_BLOCK_ITEMS = 64
_NUMBERS = ATOMS - {str, bytes, np.str_, np.bytes_}
_MERGED_WITHOUT_USER_CODE = ATOMS | {np.ndarray, Window, tuple, list, dict}
_SMALL_ARRAY_BYTES = 4096
"""Below this, finding out whether an array can be overwritten takes longer than allocating another."""


class Folder:
    def __init__(self, fn: Callable[[Any], Any], op: Callable[[Any, Any], Any], initial_types: Any) -> None:
        self.fn = fn
        self.op = op
        self.op_name = elementwise_name(op)
        self._op_in_place = functools.partial(combine_owned, self.op_name) if self.op_name else op
        self._initial_types = initial_types
        self._memo = memo_type(op)

    def fold(self, items: Iterable[Any], start: int) -> Any:
        """The value of the span that begins at `start`. `items` is not empty."""
        fn, tiny = self.fn, SMALLEST
        # One finished subtree for each bit that is set in `done`, the longest first.
        stack: list[Any] = []
        done = 0
        rest = iter(items)
        reset_float_state()
        for item in rest:
            try:
                stack.append(fn(item))
                if 1.0 + tiny != 1.0 - tiny or not tiny + tiny:
                    reset_float_state()
                if type(stack[-1]) not in ATOMS:
                    make_private(stack, -1, self._memo())
            except BaseException as error:
                note_place(error, f"fn on item {start + done}")
                raise
            done += 1
            if not done & 1:
                self._merge_finished(stack, start, done, 1)
                if not done % _BLOCK_ITEMS and _is_numbers(stack[-1]):
                    done = self._fold_numbers(rest, stack, start, done)
            elif done == 1 and self._initial_types is not None:
                check_widening(self._initial_types, stack[0], self.op, start)
        boundary = done & done - 1
        while len(stack) > 1:
            first = boundary & boundary - 1
            self.merge_last_two(stack, (start + first, start + boundary, start + done))
            boundary = first
        return stack.pop()

    def merge_last_two(self, stack: list[Any], bounds: tuple[int, int, int]) -> None:
        """`bounds` are the left operand's start, the right one's start, and its stop."""
        try:
            right = stack[-1]
            is_small = type(right) in ATOMS or (type(right) is np.ndarray and right.nbytes < _SMALL_ARRAY_BYTES)
            del right
            stack.append((self.op if is_small else self._op_in_place)(stack.pop(-2), stack.pop()))
            if self.op_name is None or type(stack[-1]) not in _MERGED_WITHOUT_USER_CODE:
                if 1.0 + SMALLEST != 1.0 - SMALLEST or not SMALLEST + SMALLEST:
                    reset_float_state()
                if type(stack[-1]) not in ATOMS:
                    make_private(stack, -1, self._memo(), _WIDEST_RECHECKED)
        except BaseException as error:
            note_place(error, _merge_place(*bounds))
            raise

    def _merge_finished(self, stack: list[Any], start: int, done: int, width: int) -> None:
        """The last entry holds `width` items. Merge it with its sibling, and so on up, while there is one."""
        stop = start + done
        while not done & width:
            self.merge_last_two(stack, (stop - 2 * width, stop - width, stop))
            width *= 2

    def _fold_numbers(self, items: Iterator[Any], stack: list[Any], start: int, done: int) -> int:
        """The same steps a block at a time, for as long as `fn` returns numbers, which are small and never change."""
        fn, numbers, tiny = self.fn, _NUMBERS, SMALLEST
        while True:
            values: list[Any] = []
            for item in itertools.islice(items, _BLOCK_ITEMS):
                try:
                    value = fn(item)
                    if 1.0 + tiny != 1.0 - tiny or not tiny + tiny:
                        reset_float_state()
                    if type(value) in numbers or (type(value) is tuple and numbers.issuperset(map(type, value))):
                        values.append(value)
                        continue
                    last = [value]
                    del value
                    make_private(last, 0, self._memo())
                except BaseException as error:
                    note_place(error, f"fn on item {start + done + len(values)}")
                    raise
                values.append(last.pop())
                break
            else:
                if len(values) == _BLOCK_ITEMS and (total := self._merge_block(values)) is not None:
                    stack.append(total)
                    done += _BLOCK_ITEMS
                    self._merge_finished(stack, start, done, _BLOCK_ITEMS)
                    continue
            while values:
                stack.append(values.pop(0))
                done += 1
                self._merge_finished(stack, start, done, 1)
            return done

    def _merge_block(self, values: list[Any]) -> Any:
        """The value of a block, or None if `op` did anything that calls for merging it pair by pair instead."""
        with contextlib.suppress(Exception):
            while len(values) > 1:
                pairs = iter(values)
                values = [self.op(left, right) for left, right in zip(pairs, pairs, strict=True)]
        if 1.0 + SMALLEST != 1.0 - SMALLEST or not SMALLEST + SMALLEST:
            reset_float_state()
            return None
        return values[0] if len(values) == 1 and _is_numbers(values[0]) else None


def _is_numbers(value: Any) -> bool:
    return type(value) in _NUMBERS or (
        type(value) is tuple and len(value) <= 16 and _NUMBERS.issuperset(map(type, value))
    )


def _merge_place(start: int, middle: int, stop: int) -> str:
    return f"op on the values of items [{start}, {middle}) and [{middle}, {stop})"
