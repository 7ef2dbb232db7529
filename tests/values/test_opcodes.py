import math
import pickle
import pickletools
import random
import struct
import types

import pytest

from treefold._native.kernels import find_sets_and_nans

DECOY = b"\x8f\x94(\x91\x94G" + struct.pack(">d", math.nan)
PLAIN = [
    [0, 300, 0x948F, 0x19491, -1, 1 << 70, 1 << 3000, 0.5, math.inf, 1j, None, True, False, (), (1,), (1, 2, 3, 4)],
    [DECOY, DECOY * 30, DECOY * 9000, bytearray(DECOY), bytearray(DECOY * 9000), pickle.PickleBuffer(DECOY * 9000)],
    ["\u03cf\u0394", "\u03d1" * 200, "\u03cf" * 70_000, {"a": 1}, {1: 2, 3: 4}, types.SimpleNamespace(a=[1]), len],
    [[[number] for number in range(9000)] * 2],
]


def frames_of(value):
    pickle.Pickler(types.SimpleNamespace(write=(frames := []).append), 5).dump(value)
    return frames


@pytest.mark.parametrize(
    ("part", "found"),
    [(0, (False, False)), ({1}, (True, False)), (frozenset(), (True, False)), (-math.nan, (False, True))],
)
def test_a_set_or_a_nan_is_found_anywhere_and_bytes_like_them_are_not(part, found):
    dice, others = random.Random(0), [each for group in PLAIN for each in group]
    for _ in range(30):
        value = [*dice.sample(others, dice.randrange(len(others))), part]
        dice.shuffle(value)
        assert find_sets_and_nans(frames_of(value)) == found


def test_each_opcodes_argument_is_passed_over_unless_it_is_unknown():
    lengths = {pickletools.TAKEN_FROM_ARGUMENT1: 1, pickletools.TAKEN_FROM_ARGUMENT4: 4}
    lengths |= {pickletools.TAKEN_FROM_ARGUMENT4U: 4, pickletools.TAKEN_FROM_ARGUMENT8U: 8}
    for each in pickletools.opcodes:
        code, size = each.code.encode("latin-1"), each.arg.n if each.arg else 0
        argument = (3).to_bytes(lengths[size], "little") + b"\x8f" * 3 if size in lengths else b"\x8f" * size
        found = find_sets_and_nans([code + argument, b"G" + struct.pack(">d", math.nan)])
        is_known = find_sets_and_nans([code + bytes(max(size, lengths.get(size, 0)))]) != (True, True)
        assert found == (not is_known or each.name in ("EMPTY_SET", "FROZENSET"), True), each.name
    assert find_sets_and_nans([b"\xff"]) == find_sets_and_nans([b"G\0"]) == (True, True)
