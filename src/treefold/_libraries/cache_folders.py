"""Where libraries keep what they have compiled or fetched, and can make again."""

import os
import re
from collections.abc import Iterable, Iterator

VARIABLES = (
    *("HOME", "XDG_CACHE_HOME", "PYTHONPYCACHEPREFIX", "NUMBA_CACHE_DIR", "JAX_COMPILATION_CACHE_DIR", "MPLCONFIGDIR"),
    *("TORCHINDUCTOR_CACHE_DIR", "TRITON_CACHE_DIR", "CUPY_CACHE_DIR", "CUDA_CACHE_PATH", "HF_HOME"),
)
SET_FROM_TMPDIR = "TORCHINDUCTOR_CACHE_DIR"
"""The first of torch's optimisers sets it, to a folder in a `$TMPDIR` that the next run may not have."""
_AT_HOME = (".cache", ".cupy", ".nv", ".triton", ".astropy")
DEVITOS = ("devito-jitcache-uid", "devito-codepy-uid")
_IN_TEMP_FOLDERS = (*DEVITOS, "torchinductor_")
_LOCKS = ("/dev/shm/sem.", "/dev/shm/__KMP_REGISTERED_LIB_")
_OF_A_FIRST_USE = re.compile(
    r"/\.(cache|config)(/matplotlib)?$|/\.cache/fontconfig(/|$)|/fontlist-v[\w.]+\.json(\.matplotlib-lock)?$"
)


def is_made_on_first_use(path: str) -> bool:
    """Whether it is a list of the installed fonts, or a folder made for one. Other caches may hold fetched data."""
    return bool(_OF_A_FIRST_USE.search(path))


def is_a_librarys_temporary_file(path: str) -> bool:
    """Of one in a worker's own $TMPDIR: whether it lies in a cache, or in the folder of `multiprocessing`."""
    return any(f"/{each}" in path for each in (*_IN_TEMP_FOLDERS, "pymp-"))


def cache_starts(folders: dict[str, str], temp_folders: Iterable[str]) -> Iterator[str]:
    """The beginnings of their real paths. `folders` are those that the `VARIABLES` name."""
    for name, folder in folders.items():
        caches = [os.path.realpath(f"{folder}/{each}") for each in _AT_HOME] if name == "HOME" else [folder]
        yield from (f"{each}/" for each in caches)
    yield from (f"{folder}/{each}" for folder in temp_folders for each in _IN_TEMP_FOLDERS)
    yield from _LOCKS
