"""cachetools' decorators."""

from typing import Any


def is_a_cached_function(value: Any) -> bool:
    return type(value).__module__ == "cachetools._cached"


def reduce_cached_method(descriptor: Any) -> Any:
    """Its own pickle looks it up in its class, and one that travels by value has no members yet."""
    held = vars(descriptor)
    owner = held["_MethodDescriptor__owner"]
    if owner is None or not (owner.__module__ == "__main__" or "<locals>" in owner.__qualname__):
        return NotImplemented
    return object.__new__, (type(descriptor),), held | {"_MethodDescriptor__unbound": None}
