"""The user code that the jobs run. It does not import treefold, so the checker can run it too.

Floats are made from integers and then only added, compared and halved, so every processor gives the same bits.
"""

import hashlib
import os
import signal

import numpy as np

IMAGE_ROWS = 256
PERIOD = 65_537  # a prime, so that no chunk of an array looks like another
DRAW_UNIT = 1 << 32
STRAGGLER_S = 3.0
REFUSED_HABITS = ("work array", "impure")

latest_seed = None
"""The client sets it before each call, while earlier jobs are still running."""


class BadShot(ValueError):
    pass


class Station:
    """It compares by identity, so only the caller's own will do in a result."""

    def __init__(self, number):
        self.number = number


def words(seed, count):
    return np.random.PCG64(seed).random_raw(count)


def floats(seed, count, dtype):
    """Magnitudes spread over 16 octaves, so that any other grouping rounds differently."""
    bits = words(seed, -(-min(count, PERIOD) // 2)).view(np.int32)[: min(count, PERIOD)]
    period, values = np.ldexp((bits >> 8).astype(dtype), (bits & 15) - 30), np.empty(count, dtype)
    for start in range(0, count, PERIOD):
        values[start : start + PERIOD] = period[: count - start]
    return values


def smooth(seed, count):
    """As many words, of single floats that vary as a velocity model does, and so compress."""
    row = 200 + seed % 800
    steps = (words(seed, count // 4 + row).view(np.int8)[: -(-2 * count // row) * row] >> 6).reshape(-1, row)
    field = (1 << 21) + steps.cumsum(axis=0, dtype=np.int32).cumsum(axis=1, dtype=np.int32)
    model = (field.ravel()[: 2 * count].astype(np.float32) / 1024).view(np.uint64)
    return model ^ (words(seed, count) & np.uint64(0x00000FFF_00000FFF * (seed % 2)))  # half have noisy last bits


def patchy(seed, count):
    """Smooth, but for patches of zeros, NaNs and noise, which begin in mid-chunk."""
    model, marks = smooth(seed, count), sorted(map(int, words(seed + 1, 6) % np.uint64(count)))
    model[marks[0] : marks[1]] = 0
    model[marks[2] : marks[3]] |= np.uint64(0x7FC00000_FFC00000)
    model[marks[4] : marks[5]] = words(seed, marks[5] - marks[4])
    return model


TEXTURES = {"noise": words, "smooth": smooth, "patchy": patchy}


def item_s(spec, index):
    if index == spec["straggler"]:
        return STRAGGLER_S
    return spec["item_s"] * (spec["slow_factor"] if index % 16 == 15 else 1)


def is_bad(spec, index):
    return spec["bad_item"] is not None and (index - spec["bad_item"]) % spec.get("bad_every", spec["count"]) == 0


def map_item(value_of, spec, model, read_file, item):
    """Between them, a job's items read every word of the model and of their own payloads."""
    index, payload = item if isinstance(item, tuple) else (item, model[:0])
    if is_bad(spec, index):
        if "crashes" in (spec["trouble"], spec["replaced"]):
            os.kill(os.getpid(), signal.SIGKILL)
        raise BadShot(f"shot {index} is bad")
    share = model[index * len(model) // spec["count"] : (index + 1) * len(model) // spec["count"]]
    seed = hashlib.sha256(
        f"{spec['seed']} {index}{read_file()}".encode() + share.tobytes() + payload.tobytes()
    ).digest()
    return value_of(int.from_bytes(seed[:8]), spec["size"])


def stand_in(value_of, spec, item, error):
    """For `on_error`. It depends on the item, so that a good one which is replaced shows in the bits."""
    return value_of(spec["seed"] + 1 + (item[0] if isinstance(item, tuple) else item), spec["size"])


def digest(seed, size):
    return seed.to_bytes(8)


def singleton(seed, size):
    return [seed]


def station(stations, seed, size):
    return [stations[seed % len(stations)]]


def with_persisted_stations(fn, row):
    """`fn` gives their numbers, so that the job captures none of them."""
    return [row[2][number] for number in fn(row[:2])]


def singles(seed, size):
    return floats(seed, size, np.float32)


def doubles(seed, size):
    return floats(seed, size, np.float64)


def container(seed, size):
    image = singles(seed, size)
    return {"misfit": float(doubles(seed + 1, 1)[0]), "parts": (image, [(image[:999] > 0).astype(np.int64), 1])}


def image_shape(size):
    return IMAGE_ROWS, size // IMAGE_ROWS + 8


def window(make_window, seed, size):
    shape = image_shape(size)
    rows, columns = 1 + seed % 64, 1 + (seed >> 8) % (shape[1] // 2)
    offset = ((seed >> 24) % (shape[0] - rows + 1), (seed >> 40) % (shape[1] - columns + 1))
    return make_window(singles(seed, rows * columns).reshape(rows, columns), offset, shape)


def with_a_draw(seed, size):
    """The low half of each cell follows from the seed. The high half is one draw, which each attempt makes anew."""
    return (singles(seed, size).view(np.uint32) >> 12).astype(np.int64) + DRAW_UNIT * int.from_bytes(os.urandom(2))


def without_draws(total):
    """And how many different sums of draws its cells hold."""
    return total % DRAW_UNIT, len(np.unique(total // DRAW_UNIT))


def refilling(state, value_of, seed, size):
    """Returns one work array for every item."""
    (array,) = vars(state).values()
    array[:] = value_of(seed, size)
    return array


def counting(state, value_of, seed, size):
    """Impure: the value depends on how many items this process has mapped before."""
    (calls,) = vars(state).values()
    calls += 1
    return value_of(seed + int(calls[0]) - 1, size)


def hash_pair(left, right):
    return hashlib.sha256(left + b"|" + right).digest()


def damp(left, right):
    return left * 0.5 + right


def damp_in_place(left, right):
    left *= 0.5
    left += right
    return left


GROUPING_OPS = (hash_pair, damp, damp_in_place)
"""Their values show the tree, so treefold has to be told that this is meant."""


def hold(ballast, fn, item):
    """Makes `ballast` one of the job's inputs."""
    return fn(item)


def with_the_calls_global(seed, fn, item):
    if latest_seed != seed:
        raise AssertionError(f"a module's global is {latest_seed}, but was {seed} at the call")
    return fn(item)
