"""cachetools' decorator for methods."""

from typing import Any


def reduce_cached_method(descriptor: Any) -> Any:
    """Its own pickle looks it up in its class, and one that travels by value has no members yet."""
    held = vars(descriptor)
    owner = held["_MethodDescriptor__owner"]
    if owner is None or not (owner.__module__ == "__main__" or "<locals>" in owner.__qualname__):
        return NotImplemented
    return object.__new__, (type(descriptor),), held | {"_MethodDescriptor__unbound": None}
