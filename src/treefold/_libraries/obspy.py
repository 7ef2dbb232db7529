"""ObsPy's events and SEG-Y headers."""

import contextlib
from typing import Any

from treefold._libraries.row import WhatCounts

_LINKS = ("_object_id", "_parent_key__", "_resource_key__")


def reduce_identifier(identifier: Any) -> Any:
    """Its own pickle has an address, and gives each copy a key under which its event finds nothing."""
    fields = {name: each for name, each in vars(identifier).items() if name not in _LINKS}
    return _new_identifier, (type(identifier), fields)


def _new_identifier(kind: Any, fields: dict[str, Any]) -> Any:
    vars(identifier := kind.__new__(kind)).update(fields)
    identifier._resource_key = identifier.id
    return identifier


def assigned_fields(header: Any) -> WhatCounts:
    """A trace's header keeps each field that it has unpacked."""

    def what_counts() -> object:
        fields, fresh = vars(header), type(header)(header.unpacked_header, header.endian)

        def is_unpacked(name: str) -> bool:
            with contextlib.suppress(AttributeError):
                return type(fields[name]) is type(fresh[name]) and bool(fields[name] == fresh[name])
            return False

        return header.unpacked_header, header.endian, {name: fields[name] for name in fields if not is_unpacked(name)}

    return what_counts
