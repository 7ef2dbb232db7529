"""Random items, values and layouts, against a plain tree that shares no code with treefold."""

import operator
import random

import numpy as np
import pytest
from serial_loop import plain

import treefold

JOBS = 12
DTYPES = ["f4", "f8", ">f8", "c16", "i2"]


def tree(op, values):
    if len(values) == 1:
        return values[0]
    half = 1 << (len(values) - 1).bit_length() - 1
    return op(tree(op, values[:half]), tree(op, values[half:]))


class Station:
    """It compares by identity, and has a part that points back to it."""

    def __init__(self, number):
        self.number, self.sensors, self.peak = number, [self], None


def random_array(dice, longest):
    """At any address, and with any order, direction, gaps and ties of its strides."""
    dtype, shape = np.dtype(dice.choice(DTYPES)), (dice.randint(2, 9), dice.randint(4, longest))
    memory = np.zeros(dtype.itemsize * shape[0] * shape[1] + 64, np.uint8)
    array = np.ndarray(shape, dtype, memory, dice.choice([0, 1, 4, 8, 16, 40]))
    array[...] = 100 * np.random.default_rng(dice.getrandbits(32)).normal(size=shape)
    array = array[:: dice.choice([1, 1, -1, 2]), dice.randint(0, 1) :: dice.choice([1, 1, -1, 2, 7])]
    if dice.random() < 0.2:
        return np.lib.stride_tricks.sliding_window_view(array[0], min(3, array.shape[1]))
    return array.T if dice.random() < 0.3 else array


def random_items(dice, stations):
    """A function that gives the same items each time, as a list or from a generator that may refill them."""
    count, longest = dice.choice([(1, 50), (7, 20_000), (37, 2000), (300, 20)])
    arrays = [random_array(dice, longest) for _ in range(count)]
    pairs = [(dice.choice(stations), array) for array in arrays]
    buffer = np.ndarray((4, longest), float, np.zeros(32 * longest + 8, np.uint8), dice.choice([0, 4, 8]))

    def refilled():
        for number, (station, array) in enumerate(pairs):
            buffer[...] = np.resize(array.real, buffer.shape)
            yield station, buffer.T if number % 3 else buffer

    return dice.choice([lambda: pairs, lambda: (pair for pair in pairs if pair), refilled])


def measure(array):
    """These bits follow the array's strides and alignment."""
    return np.array([array.sum().real, array.mean(axis=-1)[0].real, array.flags.aligned, array.strides[0] > 0], float)


def add_dicts(left, right):
    return left | {key: left[key] + part if key in left else part for key, part in right.items()}


def add_flat(total, part):
    total["flat"] += part["flat"]
    return total


def with_a_view(_, numbers):
    return {"flat": numbers, "tail": numbers[1::2]}


def processed(station, numbers):
    new = Station(station.number)
    new.peak = numbers, station
    return [new]


VALUES = {
    "array": (lambda _, numbers: numbers, operator.add, operator.add),
    "tuple": (lambda _, numbers: (numbers[0], numbers), treefold.add, lambda a, b: (a[0] + b[0], a[1] + b[1])),
    "by station": (lambda station, numbers: {station: numbers}, treefold.add, add_dicts),
    "by station, under a function": (lambda station, numbers: {(station, 0): numbers}, add_dicts, add_dicts),
    "gathered": (lambda station, numbers: [(station, numbers)], operator.add, operator.add),
    "new objects": (processed, operator.add, operator.add),
    "with a view": (with_a_view, add_flat, add_flat),
}
"""What an item gives, the job's `op`, and the same for the plain tree."""


def described(value, stations):
    if isinstance(value, Station):
        is_the_callers = value is stations[value.number]
        return value.number, is_the_callers, value.sensors == [value], described(value.peak, stations)
    if isinstance(value, dict | list | tuple):
        return [described(part, stations) for part in (value.items() if isinstance(value, dict) else value)]
    return plain(value)


@pytest.mark.parametrize("kind", VALUES)
def test_a_random_job_has_the_bits_of_a_plain_tree(clusters, layout, kind):
    value_of, op, plain_op = VALUES[kind]
    for seed in range(JOBS):
        dice = random.Random(f"{kind} {layout} {seed}")
        stations = [*map(Station, range(dice.choice([2, 200])))]
        items, model = random_items(dice, stations), random_array(dice, dice.choice([50, 20_000]))

        def fn(item, model=model):
            return value_of(item[0], measure(item[1]) + measure(model) / 3)

        expected = described(tree(plain_op, [*map(fn, items())]), stations)
        for run in (treefold.serial_map_reduce, clusters(layout).map_reduce):
            total = run(fn, op, items(), check_op=op is not add_flat)  # That changes what a value holds twice.
            assert described(total, stations) == expected, f"seed {seed}, {run.__name__}"
