"""Libraries' objects that a read changes in ways that the names of their fields do not show. See `Library.lazy`."""

import functools
import io
import os
import re
import weakref
import zlib
from typing import Any

import numpy as np

from treefold._libraries.devito import attached_to
from treefold._libraries.row import WhatCounts


def callers_globals() -> dict[str, Any]:
    """A worker replaces it. See `_python/frames`."""
    return {}


def never_written(_: Any) -> WhatCounts:
    return lambda: True


def archive_on_disk(archive: Any) -> WhatCounts | None:
    """A zip, tar or wave file keeps an index of what it has read or written. One in memory is the program's state."""
    if (library := type(archive).__module__) not in ("zipfile", "tarfile", "wave"):
        return None
    file = next(filter(None, (getattr(archive, name, None) for name in ("fp", "fileobj", "_file"))), archive)
    try:
        path = os.readlink(f"/proc/self/fd/{file.fileno()}")
    except (AttributeError, OSError, ValueError):
        return None
    if getattr(archive, "mode", "w") != "r":  # Workers that share a path would overwrite each other's members.
        is_own = re.search(rf"(?<!\d){os.getpid()}(?!\d)", path)
        return never_written(archive) if is_own else None
    if library == "tarfile":  # `next` goes on from where it was. A look-up by name reads the whole index.
        start, taken = (archive.offset, archive.firstmember), _members_taken_from(archive)
        return lambda: (archive._loaded and not taken) or (archive.offset, archive.firstmember) == start
    return never_written(archive)


def _members_taken_from(archive: Any) -> list[Any]:
    """It gets those that `next` gives to the program from now on. A cycle would keep the file open."""
    taken, own, method = list[Any](), weakref.ref(archive), type(archive).next

    def next_member() -> Any:
        member = method(own())
        if member is not None and callers_globals().get("__name__") != "tarfile":
            taken.append(member)
        return member

    archive.next = next_member
    return taken


def units_of_a_fits_file(units: Any) -> WhatCounts | None:
    """An open one reads its units, parses their headers and loads their data as they are asked for."""
    if not units._file or units._file.closed:
        return None
    loaded = {index: each for index, each in enumerate(units) if each._data_loaded}

    @functools.cache
    def stored(index: int) -> int:
        try:
            source = io.BytesIO(file.getvalue()) if isinstance(file := units._file._file, io.BytesIO) else None
            with type(units).fromfile(source or units._file.name, "readonly", **units._open_kwargs) as fresh:
                return _checksum(fresh[index].data)
        except (OSError, LookupError, TypeError, ValueError):  # It cannot be opened again, so only later changes show.
            return _checksum(units[index].data)

    def what_counts() -> object:
        later = [index for index, each in enumerate(units) if each._data_loaded and index not in loaded]
        changed = [index for index in later if _checksum(units[index].data) != stored(index)]
        return [repr([*each.header.items()]) for each in units], [each.data for each in loaded.values()], changed

    return what_counts


def _checksum(data: Any) -> int:
    """A FITS table keeps its converted columns apart from its bytes, so each is asked for."""
    if (values := np.asarray(() if data is None else data)).dtype.names:
        return hash(tuple(_checksum(data.field(index)) for index in range(len(values.dtype.names))))
    if values.dtype.hasobject:
        return hash(tuple(map(_checksum, values.flat)))
    return zlib.crc32(values.ravel().view(np.uint8).data)


def decimal_settings(context: Any) -> WhatCounts:
    """Every rounding raises one of its flags."""
    names = "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps"
    return lambda: [repr(getattr(context, name)) for name in names]


def devito_data(function: Any) -> WhatCounts:
    """Building an Operator fills its symbols' assumptions. Its zeros come on first use, and may be too many to make."""
    if function.function is not function:  # `u.forward`, for example
        return lambda: function.function
    others = [getattr(function, name) for name in getattr(function, "_sub_functions", ())]
    others += attached_to(function).values()
    if function._data is None and function._initializer is None:
        return lambda: (function._data is not None and bool(function._data.view(np.ndarray).any()), others)
    _ = function.data_ro_domain
    return lambda: (function._data.view(np.ndarray), others)


def devito_parameters(operator: Any) -> WhatCounts:
    """It also keeps its timings and its compiled code."""
    return lambda: operator.input


def unloaded_variable(variable: Any) -> WhatCounts | None:
    """xarray's `load` puts the values in the place of their holder."""
    holder = variable._data
    if type(holder).__name__ != "MemoryCachedArray" or not (is_unwritten := unread_xarray_data(holder)):
        return None

    def what_counts() -> object:
        data = variable._data
        is_the_files = data is holder or data is holder.array.array
        return variable._dims, variable._attrs or None, variable._encoding or None, is_unwritten(), is_the_files or data

    return what_counts


def unread_xarray_data(holder: Any) -> WhatCounts | None:
    """A variable of a file keeps its values once they have all been read."""
    if type(source := holder.array).__name__ != "CopyOnWriteArray" or source._copied:
        return None
    stored = functools.cache(lambda: hash(np.asarray(source.get_duck_array()).tobytes()))

    def is_unwritten() -> bool:
        if source._copied or holder.array is source:
            return not source._copied
        values = np.asarray(holder.array.get_duck_array())
        return values.dtype.hasobject or hash(values.tobytes()) == stored()

    return is_unwritten
