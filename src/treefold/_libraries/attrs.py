"""The classes of attrs."""

import inspect
import types
from typing import Any


def cached_slots(kind: Any) -> list[str]:
    """With `slots=True`, a `cached_property` becomes a slot, which a `__getattr__` that attrs has written fills."""
    hooks = (vars(base).get("__getattr__") for base in kind.__mro__ if "__attrs_attrs__" in vars(base))
    signatures = (inspect.signature(each).parameters for each in hooks if type(each) is types.FunctionType)
    return [name for each in signatures if "cached_properties" in each for name in each["cached_properties"].default]
