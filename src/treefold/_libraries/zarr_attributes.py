"""One attribute of a Zarr array, in its own metadata and in every copy that a group has consolidated."""

import json
import threading
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from typing import Any, NamedTuple

from treefold._system.waiting import renew_after_fork


class _Editing:
    """The arrays of a group share its document, so this process's calls take turns."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        renew_after_fork(self, "lock", threading.Lock)


editing = _Editing()


class Document(NamedTuple):
    """A file of metadata that may hold the array's attributes."""

    key: str
    array: str
    """The way from the group to the array. Empty in the array's own."""

    def attribute(self, data: bytes | None, name: str) -> Any:
        return (self._attributes(json.loads(data or b"{}")) or {}).get(name)

    def edited(self, data: bytes | None, name: str, text: str | None) -> bytes | None:
        """With only that attribute set, or removed if `text` is None. None if there is nothing to change."""
        attributes = self._attributes(whole := json.loads(data or b"{}"))
        if attributes is None or attributes.pop(name, None) == text:
            return None
        if text:
            attributes[name] = text
        return json.dumps(whole, indent=2).encode()

    def _attributes(self, whole: Any) -> Any:
        if self.key.endswith(".zattrs"):
            return whole
        if self.key.endswith(".zmetadata"):
            listed = whole.get("metadata", {})
            return listed.setdefault(f"{self.array}/.zattrs", {}) if f"{self.array}/.zarray" in listed else None
        if self.array:
            whole = (whole.get("consolidated_metadata") or {}).get("metadata", {}).get(self.array)
        return whole.setdefault("attributes", {}) if whole else None


class Attribute:
    """Its removal puts back a document's very bytes, which a checkpoint may have for an input."""

    def __init__(self, name: str) -> None:
        self._name, self._originals = name, dict[bytes | None, bytes]()

    def edit(self, document: Document, data: bytes | None, text: str | None) -> bytes | None:
        """As `Document.edited`."""
        new = document.edited(data, self._name, text)
        if new and not text:
            return self._originals.get(data, new)
        if new and data and document.attribute(data, self._name) is None:
            self._originals[new] = data
        return new


def documents(path: str, zarr_format: int, read: Callable[[str], bytes | None]) -> Iterator[Document]:
    """Of the array at `path`, its own first. `read` gives None for a key that is not there."""
    array = PurePosixPath(path)
    own, of_a_group, copies = ("zarr.json",) * 3 if zarr_format == 3 else (".zattrs", ".zgroup", ".zmetadata")
    yield Document(str(array / own), "")
    for group in array.parents:
        try:
            if read(str(group / of_a_group)) is None:
                return
        except PermissionError:  # The user's rights end here.
            return
        yield Document(str(group / copies), str(array.relative_to(group)))
