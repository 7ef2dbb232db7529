"""Where the data of one of h5py's datasets lie, which need not be in a file that HDF5 has opened by its name."""

import ctypes
import os
import re
import sys
from collections.abc import Iterator
from typing import Any

from treefold._system import spared_locks
from treefold._system.descriptors import open_paths
from treefold._system.durable_files import is_file

_BLOCK_BYTES = 4 << 20


def address_of_the_file_object(file: Any) -> int:
    """h5py has no other way to it. Another release may keep anything there, so it must not be followed blindly."""
    find, access = ctypes.PyDLL(sys.modules["h5py.h5p"].__file__).H5Pget_driver_info, file.id.get_access_plist()
    find.restype = ctypes.c_void_p
    return int(find(ctypes.c_int64(access.id)) or 0)


def has_text(path: str, text: str) -> bool:
    """It drops none of the user's locks on the file."""
    with spared_locks.opened(os.fsencode(path)) as descriptor:
        places = range(0, os.fstat(descriptor).st_size, _BLOCK_BYTES)
        return any(text.encode() in os.pread(descriptor, _BLOCK_BYTES + len(text), at) for at in places)


def raw_files_of(dataset: Any) -> list[str]:
    """Those of an external dataset. HDF5 opens one for each write."""
    folder = os.fsdecode(dataset.id.get_access_plist().get_efile_prefix())
    paths, left = [], dataset.nbytes
    for name, _, nbytes in dataset.external or ():
        paths += [os.path.join(folder, name)] * (left > 0)
        left -= nbytes
    return paths


def members_of(file: Any) -> list[str]:
    """The open files among which its driver spreads it. Their names begin alike."""
    if file.driver in ("sec2", "stdio", "core", "fileobj", "mpio"):
        return []
    start = r"\d+".join(map(re.escape, re.split(r"%\d*[diu]", os.path.basename(file.filename))))
    return [each for each in open_paths().values() if re.match(start, os.path.basename(each)) and is_file(each)]


def sources_of(dataset: Any) -> Iterator[Any]:
    """Those of a virtual dataset. HDF5 shares one cache among all handles of a file."""
    h5py, file = sys.modules["h5py"], dataset.file
    mappings = dataset.virtual_sources() if dataset.is_virtual else ()
    for names in dict.fromkeys((each.file_name, each.dset_name) for each in mappings):
        file_name, name = (each.replace("%%", "%") for each in names)
        source = file if file_name == "." else None
        if source is None and (path := next(filter(is_file, _places_of(file_name, dataset)), "")):
            source = h5py.File(h5py.h5f.open(os.fsencode(path), file.id.get_intent(), file.id.get_access_plist()))
        if source is None or name not in source:
            raise ValueError(f"the source {name} in {file_name} of the virtual dataset {dataset.name} is missing")
        yield source[name]


def _places_of(name: str, dataset: Any) -> Iterator[str]:
    """In the order in which HDF5 tries them."""
    if os.path.isabs(name):
        yield name
        name = os.path.basename(name)
    file, prefix = dataset.file, os.fsdecode(dataset.id.get_access_plist().get_virtual_prefix())
    opened = f"/proc/self/fd/{file.id.get_vfd_handle()}" if file.driver == "sec2" else file.filename
    prefixes = filter(None, [*os.environ.get("HDF5_VDS_PREFIX", "").split(":"), prefix])
    for folder in (*prefixes, os.path.dirname(file.filename), "", os.path.dirname(os.path.realpath(opened))):
        yield os.path.join(folder, name)
