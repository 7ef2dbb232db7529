"""The codec gives back every byte, and refuses what it did not make without touching other memory."""

import ctypes
import itertools
import mmap

import numpy as np
import pytest

from benchmarks.models import make_model
from treefold._engine.wire.codec import Encoder, decode
from treefold._engine.wire.frames import BadFrame
from treefold._native.kernels import pack, unpack

CHUNK = 256 << 10
SMOOTH = make_model("smooth", 4 << 20, 0)
PLANS = [
    (word, along, across, *rows)
    for word, along, across in itertools.product((4, 8), range(3), range(4))
    for rows in ((0, 1), (0, 3), (1, 33), (1, 700), (0, 32768))
]


def bytes_of(array):
    return array.ravel("K").view(np.uint8).data


def fenced(nbytes):
    """Memory that ends where a page begins that may not be touched."""
    room = -(-nbytes // mmap.PAGESIZE) * mmap.PAGESIZE
    region = np.frombuffer(mmap.mmap(-1, room + mmap.PAGESIZE), np.uint8)
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(region.ctypes.data + room), mmap.PAGESIZE, 0) == 0
    return region[room - nbytes : room].data


def copy_of(data):
    (copy := fenced(len(data)))[:] = data
    return copy


def awkward_bytes(random, nbytes):
    """Stretches of every width of number, some mostly zeros and some with zeros in their low bits."""
    words = random.integers(0, 1 << 64, nbytes // 8 + 1, np.uint64)
    for part in np.array_split(words, random.integers(1, 5)):
        part >>= random.integers(0, 64, len(part) if random.random() < 0.5 else 1, np.uint64)
        part <<= np.uint64(random.choice([0, 0, 7, 31, 63]))
        part *= random.random(len(part)) < random.choice([0, 0.02, 0.4, 1, 1])
    return copy_of(bytes_of(words)[:nbytes])


def ratio(*arrays):
    encoder, sent = Encoder(), 0
    for raw in map(bytes_of, arrays):
        for chunk in (raw[start : start + CHUNK] for start in range(0, len(raw), CHUNK)):
            if payload := encoder.encode(chunk):
                decode((payload, out := fenced(len(chunk))))
                assert out == chunk
            sent += len(payload or chunk)
    return sum(array.nbytes for array in arrays) / sent


@pytest.mark.parametrize(
    ("array", "least"),
    [
        pytest.param(SMOOTH, 2.7, id="smooth"),
        pytest.param(make_model("inverted", 4 << 20, 0), 2.0, id="inverted"),
        pytest.param(np.asfortranarray(SMOOTH), 2.0, id="Fortran order"),
        pytest.param(SMOOTH.reshape(-1, SMOOTH.shape[-1]).T.copy(), 2.0, id="long rows"),
        pytest.param(SMOOTH.astype(np.float64), 5, id="float64 from float32"),
        pytest.param(SMOOTH.astype(np.float64) / 3, 1.5, id="float64"),
        pytest.param(np.stack([SMOOTH, SMOOTH / 2, SMOOTH / 3], -1), 2.0, id="interleaved"),
        pytest.param(SMOOTH // 300 * np.float32(300.1), 10, id="blocky"),
        pytest.param(np.zeros(1 << 20), 200, id="zeros"),
        pytest.param(np.arange(1 << 20), 100, id="indices"),
    ],
)
def test_arrays_of_numbers_shrink(array, least):
    assert ratio(array) >= least


def test_noise_travels_as_it_is():
    assert ratio(make_model("noise", 4 << 20, 0)) == 1


def test_the_encoder_follows_a_change_of_array():
    other = SMOOTH.astype(np.float64)[:, :, :100].copy()
    assert ratio(SMOOTH[:1], other[:1], SMOOTH[1:2], other[1:2]) > 3


def test_any_plan_gives_back_any_bytes_in_either_build():
    random = np.random.default_rng(0)
    for plan, most in itertools.product(PLANS, (40, 3000, 150_000)):
        chunk = awkward_bytes(random, int(random.integers(most)))
        payloads = []
        for portable in (False, True):
            room = fenced(2 * len(chunk) + 200)
            payloads.append(payload := copy_of(room[: pack(chunk, plan, room, portable)]))
            assert unpack(payload, out := fenced(len(chunk)), portable) and out == chunk
            assert pack(chunk, plan, fenced(len(payload)), portable) == len(payload)
            assert pack(chunk, plan, fenced(int(random.integers(len(payload)))), portable) == 0
        assert payloads[0] == payloads[1]


def test_a_malformed_payload_is_refused_or_stays_within_its_bounds():
    random, refused = np.random.default_rng(1), 0
    for plan in PLANS:
        chunk = awkward_bytes(random, int(random.integers(1, 60_000)))
        room, out = fenced(2 * len(chunk) + 200), fenced(len(chunk))
        payload = room[: pack(chunk, plan, room)]
        for wrong in (payload[: random.integers(len(payload))], bytes(payload) + b"\0"):
            with pytest.raises(BadFrame):
                decode((copy_of(wrong), out))
        with pytest.raises(BadFrame):
            decode((payload, out[1:]))
        damaged = copy_of(payload)
        for turn in range(50):
            damaged[:] = payload
            for at in random.integers(0, min(len(payload), random.choice([16, 200, 1 << 20])), 1 + turn % 3):
                damaged[at] = random.integers(256)
            refused += not unpack(damaged, out, turn % 2)
    assert refused > 20 * len(PLANS)
