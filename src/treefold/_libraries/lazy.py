"""Libraries' objects that a read changes in ways that the names of their fields do not show. See `Library.lazy`."""

import functools
from typing import Any

import numpy as np

from treefold._libraries.row import WhatCounts


def never_written(_: Any) -> WhatCounts:
    return lambda: True


def archive_on_disk(archive: Any) -> WhatCounts | None:
    """A zip, tar or wave file keeps an index of what it has read or written. One in memory is the program's state."""
    if type(archive).__module__ not in ("zipfile", "tarfile", "wave"):
        return None
    file = next(filter(None, (getattr(archive, name, None) for name in ("fp", "fileobj", "_file"))), archive)
    try:
        file.fileno()
    except (OSError, ValueError):
        return None
    return never_written(archive)


def units_of_a_fits_file(units: Any) -> WhatCounts | None:
    """An open one reads its units, parses their headers and loads their data as they are asked for."""
    if not units._file or units._file.closed:
        return None
    loaded = [each for each in units if each._data_loaded]
    return lambda: ([repr([*each.header.items()]) for each in units], [each.data for each in loaded])


def decimal_settings(context: Any) -> WhatCounts:
    """Every rounding raises one of its flags."""
    names = "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps"
    return lambda: [repr(getattr(context, name)) for name in names]


def devito_data(function: Any) -> WhatCounts:
    """Building an Operator fills its symbols' assumptions. Its zeros come on first use, and may be too many to make."""
    if function.function is not function:  # `u.forward`, for example
        return lambda: function.function
    others = [getattr(function, name) for name in getattr(function, "_sub_functions", ())]
    if function._data is None and function._initializer is None:
        return lambda: (function._data is not None and bool(function._data.view(np.ndarray).any()), others)
    _ = function.data_ro_domain
    return lambda: (function._data.view(np.ndarray), others)


def devito_parameters(operator: Any) -> WhatCounts:
    """It also keeps its timings and its compiled code."""
    return lambda: operator.input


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
