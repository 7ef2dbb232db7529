"""A partial result as bytes, and back."""

from typing import Any, Protocol

from treefold._core.form import Form
from treefold._fold.rule import Rule as OpRule
from treefold._values.elementwise import ELEMENTWISE
from treefold._values.flat import FlatValue, NotFlat, Rule, unflatten
from treefold._values.garbage import no_collections
from treefold._values.layout import Layout, Pickled, read_index
from treefold._values.pickled import Codec, PickledValue, unpickle


class Encoded(Protocol):
    """A value that is ready to be written. It refers to the value's arrays, which must not change until then."""

    form: Form

    def write_into(self, out: memoryview) -> None:
        """Fill `form.nbytes` bytes, which the value itself must not be using."""


def encode(value: Any, rule: Rule | str | None, codec: Codec) -> Encoded:
    """With no `rule`, only `op` itself will combine it."""
    if rule is None:
        return PickledValue(value, "op is not known to be elementwise", codec)
    if isinstance(rule, str):
        rule = OpRule(ELEMENTWISE[rule].op)
    try:
        return FlatValue(value, rule, codec)
    except NotFlat as reason:
        why_whole = str(reason)
    except RecursionError:
        why_whole = "a partial result contains itself, or is nested too deeply"
    return PickledValue(value, why_whole, codec)


def decode(data: memoryview, codec: Codec) -> Any:
    """The value, with its arrays over `data`. A Window that filled most of its shape may come back dense."""
    index, body_start = read_index(data)
    if isinstance(index, Layout):
        return unflatten(index, data, codec)
    assert isinstance(index, Pickled), "only `op` can give a joined partial's value"
    with no_collections():
        return unpickle(index, data[body_start:], codec)
