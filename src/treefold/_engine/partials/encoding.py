"""A partial result as bytes, and back."""

import contextlib
import functools
from typing import Any

import msgspec
import numpy as np

from treefold._engine.core.tree import Span, length
from treefold._engine.partials.flat import FlatValue, NotFlat, Plan, read_flat
from treefold._engine.partials.fused import FusedValue
from treefold._engine.partials.layout import Layout, Pickled, read_index
from treefold._engine.partials.pickled import Codec, PickledValue, unpickle
from treefold._engine.partials.sides import Side
from treefold._engine.partials.splitting import split
from treefold._python.collector import no_collections

_MOST_SIDE_SHARE = 32
"""If each item gathers so much more than it sums, the arrays are not worth copying the rest at each add."""

Encoded = PickledValue | FusedValue
"""A value that is ready to be written. It refers to the value's arrays, which must not change until then."""


def encode(value: Any, plan: Plan | None, codec: Codec, span: Span | None = None) -> Encoded:
    """With no `plan`, only `op` itself will combine it. With no `span`, it gets no side."""
    if value is None and plan and plan.is_leafwise_add:
        absent = PickledValue(None, "some partial results are None", codec)
        absent.form = msgspec.structs.replace(absent.form, is_absent=True)
        return absent
    if plan is None:
        return PickledValue(value, "op is not known to be elementwise, or setup has made float errors raise", codec)
    try:
        return _flat(value, plan, codec, span)
    except NotFlat as reason:
        why_whole = str(reason)
    except RecursionError:
        why_whole = "a partial result contains itself, or is nested too deeply"
    return PickledValue(value, why_whole, codec)


def _flat(value: Any, plan: Plan, codec: Codec, span: Span | None) -> FlatValue:
    is_leaf = span is not None and length(span) == 1
    whole = functools.partial(FlatValue, value, plan, codec, is_leaf=is_leaf)
    if not (span and plan.is_leafwise_add and (parts := split(value, length(span)))):
        return whole()
    if not parts.may_vary:
        with contextlib.suppress(NotFlat):
            return whole()
    side = encode(parts.side, plan, codec)
    if side.form.nbytes > _MOST_SIDE_SHARE * length(span) * parts.dense_bytes:
        return whole()
    side.write_into(stored := np.empty(side.form.nbytes, np.uint8).data)
    return FlatValue(parts.arrays, plan, codec, Side(span, side.form.signature, stored), is_leaf=is_leaf)


def decode(data: memoryview, codec: Codec) -> Any:
    """The value, with its arrays over `data`. A Window that filled most of its shape may come back dense.

    Of a partial with sides, it is only the arrays by their paths.
    """
    index, body_start = read_index(data)
    if isinstance(index, Layout):
        return read_flat(index, data, codec)
    assert isinstance(index, Pickled), "only `op` can give a joined partial's value"
    with no_collections():
        return unpickle(index, data[body_start:], codec)
