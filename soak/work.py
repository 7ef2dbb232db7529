"""The user code that the jobs run. It does not import treefold, so the checker can run it too.

Floats are made from integers and then only added, compared and halved, so every processor gives the same bits.
"""

import hashlib
import os
import signal

import numpy as np

IMAGE_ROWS = 256


class BadShot(ValueError):
    pass


def words(seed, count):
    return np.random.PCG64(seed).random_raw(count)


def floats(seed, count, dtype):
    """Magnitudes spread over 16 octaves, so that any other grouping rounds differently."""
    bits = words(seed, -(-count // 2)).view(np.int32)[:count]
    return np.ldexp((bits >> 8).astype(dtype), (bits & 15) - 30)


def map_item(value_of, spec, model, item):
    """Between them, a job's items read every word of the model and of their own payloads."""
    index, payload = item if isinstance(item, tuple) else (item, model[:0])
    if index == spec["bad_item"]:
        if spec["trouble"] == "crashes":
            os.kill(os.getpid(), signal.SIGKILL)
        raise BadShot(f"shot {index} is bad")
    share = model[index * len(model) // spec["count"] : (index + 1) * len(model) // spec["count"]]
    seed = hashlib.sha256(f"{spec['seed']} {index}".encode() + share.tobytes() + payload.tobytes()).digest()
    return value_of(int.from_bytes(seed[:8]), spec["size"])


def digest(seed, size):
    return seed.to_bytes(8)


def singleton(seed, size):
    return [seed]


def singles(seed, size):
    return floats(seed, size, np.float32)


def doubles(seed, size):
    return floats(seed, size, np.float64)


def container(seed, size):
    image = singles(seed, size)
    return {"misfit": float(doubles(seed + 1, 1)[0]), "parts": (image, [(image[:999] > 0).astype(np.int64), 1])}


def window(make_window, seed, size):
    shape = (IMAGE_ROWS, size // IMAGE_ROWS + 8)
    rows, columns = 1 + seed % 64, 1 + (seed >> 8) % (shape[1] // 2)
    offset = ((seed >> 24) % (shape[0] - rows + 1), (seed >> 40) % (shape[1] - columns + 1))
    return make_window(singles(seed, rows * columns).reshape(rows, columns), offset, shape)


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
