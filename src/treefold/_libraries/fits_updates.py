"""Under `mode="update"`, astropy writes back each changed header whole, and all unmapped data that it has read."""

import functools
import os
import weakref
import zlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._libraries.row import WorkerFacts
from treefold._system.file_changes import WHOLE_FILE
from treefold._system.turns import in_turn

_MAPPED, _PIECE_BYTES = -2, 1 << 20


def tell_of_write_backs(fits: Any, worker: WorkerFacts) -> None:
    file_class, tellers, resized = fits.file._File, weakref.WeakKeyDictionary[Any, Any](), weakref.WeakSet[Any]()
    open_file, flush, resize = file_class.__init__, fits.HDUList._flush_update, fits.HDUList._flush_resize

    @functools.wraps(open_file)
    def open_in_turn(file: Any, *arguments: Any, **options: Any) -> None:
        open_file(file, *arguments, **options)
        if file.mode == "update" and not file.file_like and isinstance(file.name, str):
            tellers[file] = worker.before_reading_to_update(file.name)

    @functools.wraps(flush)
    def flush_and_tell(units: Any) -> None:
        if not (tell := tellers.get(file := units._file)):
            flush(units)
            return
        places = [] if file.compression else [place for unit in units for place in _written_back(fits, file, unit)]
        with in_turn("update", os.path.realpath(file.name)):
            tell(dict.fromkeys((_MAPPED, *(start for start, _ in places)), False))  # It may refuse before the loss.
            before = [checksum() for _, checksum in places]
            flush(units)
            if file in resized:
                tell({WHOLE_FILE: True})
                return
            file.flush()
            parts = {start: checksum() != old for (start, checksum), old in zip(places, before, strict=True)}
            tell(parts | {_MAPPED: False})

    @functools.wraps(resize)
    def resize_and_note(units: Any) -> None:
        if tell := tellers.get(units._file):
            tell({WHOLE_FILE: False})
        resized.add(units._file)
        resize(units)

    file_class.__init__ = open_in_turn
    fits.HDUList._flush_update, fits.HDUList._flush_resize = flush_and_tell, resize_and_note


def _written_back(fits: Any, file: Any, unit: Any) -> Iterator[tuple[int, Callable[[], int]]]:
    """Where each part begins, and what gives its checksum."""
    if unit._new or None in (unit._header_offset, start := unit._data_offset, unit._data_size):
        return
    if unit._header._modified:
        yield unit._header_offset, functools.partial(_checksum, file, range(unit._header_offset, start))
    if not unit._data_loaded or (data := unit.data) is None:
        return
    if fits.util._get_array_mmap(data) is None:
        yield start, functools.partial(_checksum, file, range(start, start + unit._data_size))
    elif converted := getattr(data, "_converted", None):  # A mapped table's texts, flags and scaled numbers are copies.
        raw = np.ndarray.view(data, np.ndarray)
        columns = [raw[name] for name in raw.dtype.names or () if name in converted] or [raw]
        yield start, lambda: hash(tuple(zlib.crc32(each.tobytes()) for each in columns))


def _checksum(file: Any, place: range) -> int:
    checksum = 0
    for start in place[::_PIECE_BYTES]:
        checksum = zlib.crc32(os.pread(file._file.fileno(), min(_PIECE_BYTES, place.stop - start), start), checksum)
    return checksum
