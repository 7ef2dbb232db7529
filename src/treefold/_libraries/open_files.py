"""Read-only HDF5, netCDF, SEG-Y and `.npz` files, which a worker opens again if it has that very file."""

import collections
import contextlib
import importlib
import operator
import os
import pickle
import sys
import weakref
from pathlib import Path
from typing import Any

import numpy as np

from treefold._libraries.hdf5_links import linked_paths
from treefold._libraries.row import InstancesOf, OpenFile
from treefold._system.descriptors import open_paths
from treefold._system.file_stamps import stamp_at, stamp_of
from treefold._system.memory_maps import memory_maps

_WRITABLE = (
    "it is open for writing, and a worker's writes would not reach it. Open it read-only, and return the values."
)
_UNKNOWN = "a worker could not be sure to open the same file, as when it is closed or replaced. Open it inside fn."
_HOW_READ = {"mask": "set_auto_mask", "scale": "set_auto_scale"}
_HOW_READ |= {"always_mask": "set_always_mask", "chartostring": "set_auto_chartostring"}
_TRACE_HEADER_BYTES = 240
_segy_files: weakref.WeakKeyDictionary[Any, tuple[str, os.stat_result]] = weakref.WeakKeyDictionary()
"""The file that each is known to have open."""


def _open_file(path: str, opened: os.stat_result, *how: Any) -> OpenFile:
    with contextlib.suppress(OSError):
        if os.path.samestat(status := os.stat(path), opened):
            return OpenFile(path, stamp_of(status), *how)
    raise TypeError(_UNKNOWN)


def reopen_hdf5(group_or_dataset: Any, _: InstancesOf) -> Any:
    file = group_or_dataset and group_or_dataset.file
    if file and file.mode != "r":
        raise TypeError(_WRITABLE)
    if not file or file.driver != "sec2" or file.swmr_mode or file.get(group_or_dataset.name or "") != group_or_dataset:
        raise TypeError(_UNKNOWN)
    descriptor, path = file.id.get_vfd_handle(), os.path.abspath(file.filename)
    if os.path.realpath(path) != (real_path := os.readlink(f"/proc/self/fd/{descriptor}")):
        path = real_path
    whole = _open_file(path, os.fstat(descriptor), _open_hdf5, file.id.get_access_plist().get_cache()[1:])
    whole = whole._replace(linked=tuple((each, stamp_at(os.fsencode(each))) for each in linked_paths(file, path)))
    return operator.getitem, ((whole,), 0) if type(group_or_dataset) is type(file) else (whole, group_or_dataset.name)


def refuse_hdf5_identifier(_: Any) -> Any:
    """Its own pickle cannot be loaded."""
    raise pickle.PicklingError("it is a part of an open HDF5 file. Capture the file, group or dataset instead.")


def reopen_hdf5_attributes(attributes: Any, instances_of: InstancesOf) -> Any:
    h5py = sys.modules["h5py"]
    if not attributes._id.valid:
        raise TypeError(_UNKNOWN)
    kind = {h5py.h5d.DatasetID: h5py.Dataset, h5py.h5g.GroupID: h5py.Group}.get(type(attributes._id), h5py.Datatype)
    _, (whole, name) = reopen_hdf5(kind(attributes._id), instances_of)
    return _attributes_at, (whole, name)


def _attributes_at(file: Any, name: str) -> Any:
    return file[name].attrs


def _open_hdf5(path: str, slots: int, nbytes: int, w0: float) -> Any:
    """Without its lock, which would last a moment longer than the call, and so keep the caller from writing."""
    file = importlib.import_module("h5py").File(path, "r", rdcc_nslots=slots, rdcc_nbytes=nbytes, rdcc_w0=w0)
    with contextlib.suppress(OSError):
        fcntl = importlib.import_module("fcntl")  # The serial call loads this module on Windows too.
        fcntl.flock(file.id.get_vfd_handle(), fcntl.LOCK_UN)
    return file


def reopen_npz(archive: Any, _: InstancesOf) -> Any:
    if not archive.fid or archive.fid.closed:
        raise TypeError(_UNKNOWN)
    path, opened = os.readlink(f"/proc/self/fd/{archive.fid.fileno()}"), os.fstat(archive.fid.fileno())
    return operator.getitem, ((_open_file(path, opened, np.load, (None, archive.allow_pickle)),), 0)


def reopen_netcdf(part: Any, instances_of: InstancesOf) -> Any:
    """For a file, a group or a variable. As with segyio, only the name is kept."""
    root = part.group() if type(part).__name__ == "Variable" else part
    steps = [*filter(None, root.path.split("/")), *([part.name] if part is not root else [])]
    while root.parent is not None:
        root = root.parent
    if not root.isopen():
        raise TypeError(_UNKNOWN)
    path = os.path.realpath(root.filepath())
    fcntl, descriptors = importlib.import_module("fcntl"), _descriptors_of(path)
    if any(fcntl.fcntl(each, fcntl.F_GETFL) & os.O_ACCMODE for each in descriptors):
        raise TypeError(_WRITABLE)
    alike = (each for each in instances_of(type(root)) if each.parent is None and each.isopen())
    has_its_own = sum(os.path.realpath(each.filepath()) == path for each in alike) <= len(descriptors)
    # HDF5 has one descriptor for a file, however often it is opened.
    if not descriptors or not (has_its_own or (root.disk_format == "HDF5" and _open_hdf5_files() == {path})):
        raise TypeError(_UNKNOWN)
    how = tuple(tuple(getattr(each, name) for name in _HOW_READ) for each in _netcdf_variables(root))
    whole = _open_file(path, os.fstat(descriptors[0]), _open_netcdf, (how,))
    return operator.getitem, (whole, "/".join(steps)) if steps else ((whole,), 0)


def _netcdf_variables(group: Any) -> list[Any]:
    return [*group.variables.values(), *(each for inner in group.groups.values() for each in _netcdf_variables(inner))]


def _open_netcdf(path: str, how: tuple[tuple[bool, ...], ...]) -> Any:
    """Without its lock, as for HDF5."""
    file, fcntl = importlib.import_module("netCDF4").Dataset(path), importlib.import_module("fcntl")
    for variable, values in zip(_netcdf_variables(file), how, strict=True):
        for setter, value in zip(_HOW_READ.values(), values, strict=True):
            getattr(variable, setter)(value)
    for descriptor in _descriptors_of(path):
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    return file


def _descriptors_of(path: str) -> list[int]:
    return [descriptor for descriptor, each in open_paths().items() if each == path]


def _open_hdf5_files() -> set[str]:
    """Their signature is at the start, or after a block whose size is a power of two."""
    found = set()
    for each in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            size = each.stat().st_size if each.is_file() else 0
            places = [0, *(1 << k for k in range(9, size.bit_length()))] if size else []
            if any(os.pread(int(each.name), 4, at) == b"\x89HDF" for at in places):
                found.add(os.path.realpath(each))
    return found


def reopen_segy(descriptor: Any, instances_of: InstancesOf) -> Any:
    """For segyio's innermost object. Those around it, with the geometry, are pickled as any others are."""
    segyio = sys.modules["segyio"]
    if not any(file.xfd is descriptor for file in _segy_files):
        _identify(instances_of(segyio.SegyFile) + instances_of(segyio.su.file.sufile))
    file = next((file for file in _segy_files if file.xfd is descriptor and _is_open(file)), None)
    if file is None or not file.readonly:
        raise TypeError(_UNKNOWN if file is None else _WRITABLE)
    path, status = _segy_files[file]
    how = ("segyio", file.endian) if type(file) is segyio.SegyFile else ("segyio.su", _byte_order_of_su(file, path))
    return operator.getitem, ((_open_file(path, status, _open_segy, how),), 0)


def _byte_order_of_su(file: Any, path: str) -> str:
    """Its `endian` is "big" however it was opened. It gives headers in that order, so they show whether it swaps."""
    header = file.xfd.getth(0, bytearray(_TRACE_HEADER_BYTES))
    orders = []
    for order in ("big", "little"):
        with (
            contextlib.suppress(OSError, RuntimeError),
            contextlib.closing(_open_segy(path, "segyio.su", order)) as new,
        ):
            orders += [order] * (new.getth(0, bytearray(_TRACE_HEADER_BYTES)) == header)
    if len(orders) != 1:
        raise TypeError(_UNKNOWN)
    return orders[0]


def _identify(segy_files: list[Any]) -> None:
    """segyio keeps only the name that it was given, which may have come to mean another file.

    So the file at that path must be open in this process as many times as there are handles that name it.
    """
    naming = collections.defaultdict(list)
    for file in filter(_is_open, segy_files):
        naming[_segy_files[file][0] if file in _segy_files else os.path.realpath(file._filename)].append(file)
    held = [each.path for each in memory_maps()] + [*open_paths().values()]
    for path, files in naming.items():
        for file in files if held.count(path) >= len(files) else ():
            _segy_files.setdefault(file, (path, os.stat(path)))


def _is_open(file: Any) -> bool:
    with contextlib.suppress(OSError):
        return bool(file.xfd.getbin() if type(file) is sys.modules["segyio"].SegyFile else file.header[0])
    return False


def _open_segy(path: str, module: str, endian: str) -> Any:
    return importlib.import_module(module).open(path, ignore_geometry=True, endian=endian).xfd
