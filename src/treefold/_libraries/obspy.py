"""ObsPy's events and SEG-Y headers."""

import contextlib
from typing import Any

from treefold._libraries.row import WhatCounts

_LINKS = ("_object_id", "_parent_key__", "_resource_key__", "_arrived_with")


def reduce_identifier(identifier: Any) -> Any:
    """It brings the object that it refers to. Its own pickle has that one's address, and a key that finds nothing."""
    fields = {name: each for name, each in vars(identifier).items() if name not in _LINKS}
    found = identifier._id_object_map.get(identifier._object_key)
    for find in (identifier._get_object_from_parent_scope, identifier._get_newest_object_with_same_resource_id):
        found = find() if found is None else found  # The public way would bind it, and may warn.
    return _new_identifier, (type(identifier), fields), [found], None, None, _bind


def _new_identifier(kind: Any, fields: dict[str, Any]) -> Any:
    vars(identifier := kind.__new__(kind)).update(fields)
    identifier._resource_key = identifier.id
    return identifier


def _bind(identifier: Any, found: list[Any]) -> None:
    if found[0] is not None:
        identifier._arrived_with = found[0]  # ObsPy holds it only weakly.
        identifier.set_referred_object(found[0], warn=False)


def text_of_identifier(identifier: Any) -> WhatCounts:
    """What it finds depends on which other objects are alive."""
    return lambda: identifier.id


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
