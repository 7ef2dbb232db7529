"""pydantic's models and its `validate_call`."""

import importlib
from typing import Any

VALIDATORS = ("annotated_types", "pydantic", "attr")
"""The packages whose objects state a field's limits."""
_ONLY_FOR_BUILDING = ("config_wrapper", "ns_resolver")
"""The first recurses as it loads, and the second holds all the globals of the function's module."""


def rebuild(kind: Any) -> None:
    if hasattr(kind, "model_rebuild"):
        kind.model_rebuild(force=True)
    else:
        importlib.import_module("pydantic.dataclasses").rebuild_dataclass(kind, force=True)


def reduce_validated_call(wrapper: Any) -> Any:
    if not wrapper.__pydantic_complete__:  # Its first call would do this.
        wrapper._create_validators()
    slots = {name: getattr(wrapper, name) for name in type(wrapper).__slots__ if name not in _ONLY_FOR_BUILDING}
    return object.__new__, (type(wrapper),), (None, slots)
