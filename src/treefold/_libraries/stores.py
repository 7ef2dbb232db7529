"""The settings of storage libraries, their writes to parts of chunks, and the random pauses of their clients."""

import copy
import functools
import os
import pickle
import random
from typing import Any

import numpy as np

from treefold._libraries.row import WorkerFacts
from treefold._libraries.zarr_arrays import root_behind
from treefold._system.file_stamps import place_of

_H5PY = ("bool_names", "complex_names", "track_order")
_DASK = ("array", "dataframe", "optimization", "tokenize", "split_every", "split-every")
"""The other groups describe a cluster, and hold its secrets."""
_A_WRITABLE_ZIP = "its zip is open for writing, and a copy would spoil that. Close it, and open it with mode='r'."
JITTERING = (
    "aiohttp.connector",
    "backoff._jitter",
    "botocore.credentials",
    "botocore.retryhandler",
    "botocore.utils",
    "fsspec.implementations.http",
    "gcsfs.core",
    "gcsfs.poller",
    "gcsfs.retry",
    "google.api_core.retry.retry_base",
    "tenacity.wait",
    "urllib3.util.retry",
)
"""Modules whose draws from `random` decide only when a request is made."""


def get_zarr(module: Any) -> dict[str, Any]:
    """Any `$ZARR_...` becomes an entry, so only its own are taken."""
    own = {name for defaults in module.config.defaults for name in defaults} - {"threading"}
    return {name: value for name, value in module.config.config.items() if name in own}


def set_zarr(module: Any, groups: dict[str, Any]) -> None:
    module.config.config.update(groups)


def reduce_zip_store(store: Any) -> Any:
    """Its own pickle opens the zip again in the same mode, which "w" empties."""
    if store._zmode == "r":
        return NotImplemented
    if store._is_open or not hasattr(store, "_zf"):
        raise pickle.PicklingError(_A_WRITABLE_ZIP)
    make, arguments, state = store.__reduce_ex__(2)[:3]
    return make, arguments, state | {"_zmode": "r", "_read_only": True}


def reduce_zip_system(system: Any) -> Any:
    if system.mode != "r":
        raise pickle.PicklingError(_A_WRITABLE_ZIP)
    return NotImplemented


def reduce_memory_system(system: Any) -> Any:
    if system.store:
        raise pickle.PicklingError("its files are in this process's memory. Put them on a disk, or in a dict.")
    return NotImplemented


def reduce_reference_system(system: Any) -> Any:
    """Its own pickle has only what it was made from."""
    if isinstance(references := system.references, dict):
        return *system.__reduce__(), references, None, None, _set_references
    if vars(references).get("_items", {}).keys() - {".zmetadata"}:
        raise pickle.PicklingError("its references have been edited. Call their `flush()` first.")
    return NotImplemented


def _set_references(system: Any, references: dict[str, Any]) -> None:
    system.references = references
    system.dircache.clear()


def tell_of_partial_writes(module: Any, worker: WorkerFacts) -> None:
    write = module.BatchedCodecPipeline.write

    @functools.wraps(write)
    async def tell_and_write(self: Any, batch_info: Any, *arguments: Any, **options: Any) -> None:
        for chunk, *_, is_whole in (batch := list(batch_info)):
            store = getattr(chunk, "store", None)  # The chunks inside a shard have none.
            if not (is_whole or store is None or str(store).startswith("memory:")):
                worker.before_updating_a_chunk(
                    str(chunk), place_of(os.stat(store.root)) if hasattr(store, "root") else ""
                )
        await write(self, batch, *arguments, **options)

    module.BatchedCodecPipeline.write = tell_and_write


def tell_of_resizing(module: Any, worker: WorkerFacts) -> None:
    """An array grows from the shape that its own handle has, and so over another worker's rows."""

    def telling(update: Any, changes_nothing: Any) -> Any:
        @functools.wraps(update)
        def tell_and_update(self: Any, *arguments: Any, **options: Any) -> Any:
            if not changes_nothing(self, *arguments, **options) and (root := root_behind(self.store)):
                worker.before_updating_a_file(os.path.join(root, self.path))
            return update(self, *arguments, **options)

        return tell_and_update

    module.Array.append = telling(module.Array.append, lambda *_, **__: False)
    module.Array.resize = telling(module.Array.resize, _has_the_shape)


def _has_the_shape(array: Any, new_shape: Any) -> bool:
    return bool(np.array_equal(np.ravel(new_shape), array.shape))


def tell_of_attributes(zarr: Any, worker: WorkerFacts) -> None:
    """A handle stores all the attributes that it knows, and so drops those that another worker has set since."""

    def telling(update: Any) -> Any:
        @functools.wraps(update)
        def update_and_tell(self: Any, *arguments: Any, **options: Any) -> Any:
            updated = update(self, *arguments, **options)
            if root := root_behind(self.store):
                text = ascii(sorted(updated.metadata.attributes.items(), key=str))
                worker.after_storing_whole(os.path.join(root, self.path), text)
            return updated

        return update_and_tell

    for kind in (zarr.Array, zarr.Group):
        kind.update_attributes = telling(kind.update_attributes)


def get_h5py(h5py: Any) -> dict[str, Any]:
    return {name: getattr(h5py.get_config(), name) for name in _H5PY}


def set_h5py(h5py: Any, values: dict[str, Any]) -> None:
    for name, value in values.items():
        setattr(h5py.get_config(), name, value)


def get_dask(dask: Any) -> dict[str, Any]:
    return {name: dask.config.config[name] for name in _DASK if name in dask.config.config}


def set_dask(dask: Any, groups: dict[str, Any]) -> None:
    for name in {*_DASK} - groups.keys():
        dask.config.config.pop(name, None)
    dask.config.config.update(groups)


_Edits = list[tuple[str, str, list[Any]]]
"""Each has a protocol, an option, and its value or nothing if it was removed."""


def get_fsspec(config: Any) -> _Edits:
    """What the program has changed. The rest is from this machine's files and variables, with its credentials."""
    now, machines = (
        {(protocol, name): [value] for protocol, options in conf.items() for name, value in options.items()}
        for conf in (config.conf, _machines_fsspec(config))
    )
    # The program's values may be any objects, but the machine's are text or JSON.
    return [(*key, now.get(key, [])) for key in sorted(now | machines) if repr(now.get(key)) != repr(machines.get(key))]


def set_fsspec(config: Any, edits: _Edits) -> None:
    conf = copy.deepcopy(_machines_fsspec(config))
    for protocol, name, value in edits:
        if value:
            conf.setdefault(protocol, {})[name] = value[0]
        else:
            conf.get(protocol, {}).pop(name, None)
    config.conf.clear()
    config.conf.update(conf)


def _machines_fsspec(config: Any) -> dict[str, dict[str, Any]]:
    return _read_fsspec(config, tuple((name, os.environ[name]) for name in os.environ if name.startswith("FSSPEC_")))


@functools.lru_cache(maxsize=1)
def _read_fsspec(config: Any, variables: tuple[tuple[str, str], ...]) -> dict[str, dict[str, Any]]:
    conf: dict[str, dict[str, Any]] = {}
    config.set_conf_files(config.conf_dir, conf)
    config.set_conf_env(conf, dict(variables))
    return conf


def jitter_apart(module: Any, _: WorkerFacts) -> None:
    """Otherwise one busy answer would be an unseeded draw, or would shift a seeded item's numbers."""
    if vars(module).get("random") is random:
        module.random = random.SystemRandom()


def jitter_botocore_apart(standard: Any, _: WorkerFacts) -> None:
    start = standard.ExponentialBackoff.__init__
    start.__defaults__ = tuple(
        random.SystemRandom().random if each is random.random else each for each in start.__defaults__ or ()
    )
