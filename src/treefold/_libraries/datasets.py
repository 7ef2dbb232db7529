"""Arrays in HDF5 and netCDF files as the targets of `out=`."""

import ctypes
import sys
from abc import ABC, abstractmethod
from typing import Any

import numpy as np

from treefold._libraries import netcdf_handles

WRITERS = "zarr, h5py or netCDF4"


class Dataset(ABC):
    is_safe_in_threads = False

    def __init__(self, array: Any) -> None:
        self._array = array

    @abstractmethod
    def is_open(self) -> bool: ...

    @abstractmethod
    def name(self) -> str:
        """Within its file."""

    @abstractmethod
    def file(self) -> int | str:
        """The library's own descriptor, or else the path. Empty if there is neither."""

    @abstractmethod
    def has_filters(self) -> bool:
        """Whether its chunks move when they are written, as compressed ones do."""

    @abstractmethod
    def flush(self) -> None:
        """Hands all that the library holds of the file to the system, or raises."""

    @abstractmethod
    def set_attribute(self, name: str, text: str | None) -> None:
        """If that moves no other data. None removes it."""


class _OfH5py(Dataset):
    is_safe_in_threads = True  # It has one lock around all its calls.

    def is_open(self) -> bool:
        return bool(self._array.id.valid)

    def name(self) -> str:
        return ascii(self._array.name)

    def file(self) -> int | str:
        file = self._array.file
        return (
            int(file.id.get_vfd_handle()) if file.driver == "sec2" else str(file.filename) * (file.driver != "fileobj")
        )

    def has_filters(self) -> bool:
        return bool(self._array.is_virtual or self._array.id.get_create_plist().get_nfilters())

    def flush(self) -> None:
        if self._array.file.driver != "mpio":  # where every rank would have to
            self._array.file.flush()

    def set_attribute(self, name: str, text: str | None) -> None:
        if self._array.file.swmr_mode or self._array.file.driver == "mpio":
            return
        if text:
            self._array.attrs[name] = np.bytes_(text)
        elif name in self._array.attrs:
            del self._array.attrs[name]


class _OfNetcdf(Dataset):
    def is_open(self) -> bool:
        return bool(self._root().isopen())

    def name(self) -> str:
        return ascii(f"{self._array.group().path.rstrip('/')}/{self._array.name}")

    def file(self) -> int | str:
        descriptor = netcdf_handles.descriptor_of(self._root())
        return str(self._root().filepath()) if descriptor is None else descriptor

    def has_filters(self) -> bool:
        return any((self._array.filters() or {}).values())

    def flush(self) -> None:
        self._root().sync()

    def set_attribute(self, name: str, text: str | None) -> None:
        if self._root().disk_format != "HDF5":  # A longer header would move every variable.
            return
        if text:
            self._array.setncattr(name, text)
        elif name in self._array.ncattrs():
            self._array.delncattr(name)

    def _root(self) -> Any:
        group = self._array.group()
        while group.parent is not None:
            group = group.parent
        return group


class _OfPyTables(Dataset):
    def is_open(self) -> bool:
        return bool(self._array._v_isopen)

    def name(self) -> str:
        return ascii(self._array._v_pathname)

    def file(self) -> int | str:
        file = self._array._v_file
        return int(file.fileno()) if file.params["DRIVER"] in (None, "H5FD_SEC2") else str(file.filename)

    def has_filters(self) -> bool:
        return bool(self._array.filters.complevel or self._array.filters.fletcher32)

    def flush(self) -> None:
        """PyTables' own `flush` drops HDF5's answer."""
        library = ctypes.PyDLL(sys.modules["tables.hdf5extension"].__file__)
        if library.H5Fflush(ctypes.c_int64(self._array._v_file._get_file_id()), 0) < 0:
            raise sys.modules["tables"].HDF5ExtError(f"{self._array._v_file.filename} cannot be written")

    def set_attribute(self, name: str, text: str | None) -> None:
        if text:
            self._array.attrs[name] = np.bytes_(text)
        elif name in self._array.attrs:
            del self._array.attrs[name]


def dataset_of(array: Any) -> Dataset | None:
    if _is_a(array, "h5netcdf.core", "BaseVariable"):
        array = array._h5ds
    if _is_a(array, "h5py", "Dataset"):
        return _OfH5py(array)
    if _is_a(array, "netCDF4", "Variable"):
        return _OfNetcdf(array)
    return _OfPyTables(array) if _is_a(array, "tables", "Leaf") else None


def remedy_if_packed(array: Any) -> str:
    """Such a variable takes real numbers, and its dtype is that of their codes. So codes would be coded again."""
    if not (_is_a(array, "netCDF4", "Variable") and array.scale and np.dtype(array.dtype).kind in "iu"):
        return ""
    is_packed = np.any(getattr(array, "scale_factor", 1) != 1) or np.any(getattr(array, "add_offset", 0) != 0)
    return "call its set_auto_scale(False)" if is_packed else ""


def behind(array: Any) -> Any:
    """What an assignment to it changes. None if that is only a copy of a store, or a graph."""
    if _is_a(array, "xarray", "DataArray") or _is_a(array, "xarray", "Variable"):
        held = getattr(array, "variable", array)._data
        if _is_a(held, "xarray.core.indexing", "ExplicitlyIndexed"):
            while hasattr(held, "array"):
                held = held.array
            return array if isinstance(held, np.ndarray) else None  # It has been read into memory.
        if behind(held) is None:
            return None
        return held if isinstance(held, np.ndarray) else array
    return None if _is_a(array, "dask.array", "Array") else array


def _is_a(value: Any, module: str, name: str) -> bool:
    return isinstance(value, getattr(sys.modules.get(module), name, ()))
