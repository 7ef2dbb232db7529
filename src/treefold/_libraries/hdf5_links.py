"""The other files that an HDF5 file reads from: by external links, virtual datasets and external storage."""

import contextlib
import itertools
import os
import sys
from collections.abc import Iterator
from typing import Any

from treefold._system.file_stamps import stamp_at

_LINK, _VIRTUAL, _RAW = "HDF5_EXT_PREFIX", "HDF5_VDS_PREFIX", "HDF5_EXTFILE_PREFIX"
"""Each kind goes by the variable that has further folders to look in."""
_MOST_REMEMBERED = 1 << 16
_names: dict[str, list[tuple[str, str]]] = {}
"""By a file's stamp, since finding them takes a look at each of its objects."""


def linked_paths(file: Any, path: str) -> list[str]:
    """Those that exist, with the ones that they lead to. HDF5 opens each only when it is read from."""
    found, waiting = {path}, [(path, _names_in(path, file))]
    while waiting:
        parent, names = waiting.pop()
        for kind, name in names:
            for linked in {*_find_all(kind, name, parent)} - found:
                found.add(linked)
                waiting.append((linked, [] if kind == _RAW else _names_in(linked)))
    return sorted(found - {path})


def _names_in(path: str, opened: Any = None) -> list[tuple[str, str]]:
    if (names := _names.get(stamp := stamp_at(os.fsencode(path)))) is None:
        names = []
        with (
            contextlib.suppress(OSError, RuntimeError, KeyError),  # A part that cannot be read gives no value either.
            contextlib.nullcontext(opened) if opened else sys.modules["h5py"].File(path, "r") as file,
        ):
            names += _links_of(file)
        if len(_names) >= _MOST_REMEMBERED:
            _names.clear()
        _names[stamp] = names = [*dict.fromkeys(names)]
    return names


def _links_of(file: Any) -> Iterator[tuple[str, str]]:
    h5py, links = sys.modules["h5py"], list[tuple[bytes, int]]()
    file.id.links.visit(lambda name, info: links.append((name, info.type)), info=True)
    for name, kind in links:
        if kind == h5py.h5l.TYPE_EXTERNAL:
            yield _LINK, os.fsdecode(file.id.links.get_val(name)[0])
        elif kind == h5py.h5l.TYPE_HARD and type(part := h5py.h5o.open(file.id, name)) is h5py.h5d.DatasetID:
            made = part.get_create_plist()
            for number in range(made.get_virtual_count() if made.get_layout() == h5py.h5d.VIRTUAL else 0):
                yield _VIRTUAL, os.fsdecode(made.get_virtual_filename(number))
            for number in range(made.get_external_count()):
                yield _RAW, os.fsdecode(made.get_external(number)[0])


def _find_all(kind: str, name: str, parent: str) -> Iterator[str]:
    """A virtual dataset's "%b" stands for each block's number, and its "%%" for one sign."""
    parts = name.split("%%") if kind == _VIRTUAL else [name]
    is_a_pattern = kind == _VIRTUAL and any("%b" in each for each in parts)
    numbered = ("%".join(each.replace("%b", str(at)) for each in parts) for at in itertools.count())
    names = numbered if is_a_pattern else ["%".join(parts)]
    return itertools.takewhile(bool, (_find(kind, each, parent) for each in names))


def _find(kind: str, name: str, parent: str) -> str:
    """In HDF5's order. An absolute path that does not exist is looked for by its last part."""
    home = os.path.dirname(parent)
    folders = [each.replace("${ORIGIN}", home) for each in os.environ.get(kind, "").split(os.pathsep) if each]
    if kind == _RAW:
        tries = [os.path.join(each, name) for each in folders or [""]]
    else:
        tries, last = ([name], os.path.basename(name)) if os.path.isabs(name) else ([], name)
        tries += (os.path.join(each, last) for each in (*folders, home, "", os.path.dirname(os.path.realpath(parent))))
    return next(map(os.path.abspath, filter(os.path.isfile, tries)), "")
