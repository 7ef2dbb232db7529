"""Which iterators only hand out what is stored, so that their items cannot change while they are drawn."""

import collections
import dis
import gc
import itertools
import re
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

from treefold._libraries.table import row_of

STORED = (list, tuple, set, frozenset, dict, str, bytes, range, collections.deque, np.ndarray, np.memmap)
_READERS: set[type] = {type(iter(each)) for each in ([0], (0,), {0}, {0: 0}, {0: 0}.values(), {0: 0}.items(), range(0))}
_READERS |= {itertools.count, itertools.repeat, itertools.product, itertools.combinations}
_INDEXER = type(iter(np.zeros(1)))
_PACKING_STEPS = re.compile(
    "LOAD_(FAST.*|DEREF|GLOBAL|CONST|COMMON_CONSTANT|SMALL_INT)|STORE_FAST.*|BUILD_(TUPLE|LIST|MAP|CONST_KEY_MAP)"
    "|UNPACK_SEQUENCE|COPY_FREE_VARS|RETURN_.*|RESUME|POP_(TOP|ITER)|YIELD_VALUE|JUMP_BACKWARD|END_FOR"
    "|CALL_INTRINSIC_1|RERAISE"
)


def runs_no_code(iterator: Any) -> bool:
    if type(iterator) in (zip, enumerate, itertools.islice):
        parts = [part for each in gc.get_referents(iterator) for part in (each if type(each) is tuple else [each])]
        return all(runs_no_code(part) for part in parts if isinstance(part, Iterator))
    if type(iterator) is _INDEXER:
        return all(type(each) in STORED for each in gc.get_referents(iterator))
    if type(iterator) is types.GeneratorType and iterator.gi_code.co_name == "<genexpr>" and iterator.gi_frame:
        # `((shot, model) for shot in shots)`, for example, only packs what it is given.
        steps = [each.opname for each in dis.get_instructions(iterator.gi_code)]
        only_packs = [*itertools.filterfalse(_PACKING_STEPS.fullmatch, steps)] in (
            ["FOR_ITER"],
            ["GET_ITER", "FOR_ITER"],
        )
        # This is an iterator, or from Python 3.15 on the iterable itself.
        source = iterator.gi_frame.f_locals.get(".0")
        return only_packs and (type(source) in STORED or runs_no_code(source))
    if type(iterator) is types.GeneratorType and iterator.gi_frame:
        return iterator.gi_code.co_qualname in row_of(iterator.gi_frame.f_globals.get("__name__")).readers
    return type(iterator) in _READERS
