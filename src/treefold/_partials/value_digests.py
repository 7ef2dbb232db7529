"""A digest that a value has again wherever it is computed again. Its pickle depends on addresses, and this does not."""

import pickle
import types
from typing import Any

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from treefold._core.blocks import DIGEST_BYTES, digest
from treefold._libraries.cupy import is_cupy_array
from treefold._libraries.torch import is_tensor
from treefold._python.objects import CONSTANTS
from treefold._values import compare

_WRITTEN_OUT = {int, float, bool, str, bytes, type(None)}
_MOST_IN_A_SMALL_TUPLE = 16
_LEAST_TAGGED_BYTES, _TAGGED_BYTES = 64 << 10, 64 << 20
KEY_BYTES = 16


def is_plain_array(value: Any) -> bool:
    return type(value) is np.ndarray and value.dtype.kind in "biufc"


def digest_of_value(value: Any, key: bytes) -> bytes:
    """Only digests under one key can be compared. It has to be chosen at random, whatever the values."""
    if is_plain_array(value):
        return _of_an_array(value, key)
    hasher, seen = blake3(), dict[int, tuple[int, Any]]()

    def stand_in(obj: Any) -> bytes | str | int | None:
        if type(obj) in _WRITTEN_OUT:
            return None
        if type(obj) is tuple and len(obj) <= _MOST_IN_A_SMALL_TUPLE and _WRITTEN_OUT.issuperset(map(type, obj)):
            return None  # Python may share equal ones, as it does strings.
        if id(obj) in seen:
            return seen[id(obj)][0]
        seen[id(obj)] = len(seen), obj
        if is_plain_array(obj):
            return _of_an_array(obj, key)
        if issubclass(type(obj), (np.ndarray, set, frozenset, *CONSTANTS)) or is_tensor(obj) or is_cupy_array(obj):
            return compare.digest(obj)
        return None

    pickler: Any = pickle.Pickler(types.SimpleNamespace(write=hasher.update), 4)
    pickler.fast, pickler.persistent_id = True, stand_in  # A memo would tell equal strings apart.
    try:
        pickler.dump(value)
    except Exception:  # An object may need one of our reducers.
        return bytes.fromhex(compare.digest(value))
    return hasher.digest(DIGEST_BYTES)


def _of_an_array(array: Any, key: bytes) -> bytes:
    if array.dtype.char in "gG":  # A long double has arbitrary bytes behind it.
        return bytes.fromhex(compare.digest(array))
    is_transposed = array.flags.f_contiguous and not array.flags.c_contiguous
    form = f"{array.dtype.str}{array.shape}{is_transposed}".encode()
    data = (array.T if is_transposed else array).ravel().view(np.uint8).data
    return digest(memoryview(form), data if len(data) < _LEAST_TAGGED_BYTES else _tags(data, key))


def _tags(data: memoryview, key: bytes) -> memoryview:
    """GMAC keeps up with memory, and BLAKE3 does not. Two different parts get one tag under 1 key in 2 ** 105."""
    cipher, starts = AESGCM(key), range(0, len(data), _TAGGED_BYTES)
    return memoryview(b"".join(cipher.encrypt(at.to_bytes(12), b"", data[at : at + _TAGGED_BYTES]) for at in starts))
