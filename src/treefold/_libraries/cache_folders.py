"""Where libraries keep what they have compiled or fetched, and can make again."""

import os
import re
from collections.abc import Iterable, Iterator

_OWN = {
    "PYTHONPYCACHEPREFIX": ("py", "python"),
    "NUMBA_CACHE_DIR": ("numba",),
    "JAX_COMPILATION_CACHE_DIR": ("jax",),
    "MPLCONFIGDIR": ("matplotlib", "mpl"),
    "TORCHINDUCTOR_CACHE_DIR": ("torchinductor", "inductor"),
    "TRITON_CACHE_DIR": ("triton",),
    "CUPY_CACHE_DIR": ("cupy",),
    "CUDA_CACHE_PATH": ("cuda", "compute", "nv"),
    "HF_HOME": ("huggingface", "hf"),
}
"""A variable may point at a folder that has outputs too, as `$SCRATCH` does. One with such a name is the library's."""
_BESIDE_A_NAME = re.compile("[^a-z]|cache|compilation|config|dir|home|kernel")
VARIABLES = ("HOME", "XDG_CACHE_HOME", *_OWN)
SET_FROM_TMPDIR = "TORCHINDUCTOR_CACHE_DIR"
"""The first of torch's optimisers sets it, to a folder in a `$TMPDIR` that the next run may not have."""
_AT_HOME = (".cupy", ".nv", ".triton", ".astropy")
_IN_XDG = (
    *("astropy", "ccache", "fontconfig", "huggingface", "jax", "matplotlib", "numba", "pip", "pocl", "pycuda"),
    *("pyopencl", "pytools", "torch", "torch_extensions", "uv"),
)
DEVITOS = ("devito-jitcache-uid", "devito-codepy-uid")
_IN_TEMP_FOLDERS = (*DEVITOS, "torchinductor_")
_LOCKS = ("/dev/shm/sem.", "/dev/shm/__KMP_REGISTERED_LIB_")
_OF_A_CACHE = re.compile(
    r"/__pycache__(/|$)|\.pyc(\.\d+)?$|\.nb[ci](\.tmp\.\w+)?$|-[0-9a-f]{64}-(cache|atime)$"
    r"|/fontlist-v[\w.]+\.json(\.matplotlib-lock)?$|[0-9a-f]{32}\w*\.cubin$"
    r"|/(models|datasets)--[^/]+/(blobs|refs|snapshots)/"
)
"""The files of Python, numba, JAX, CuPy, matplotlib and Hugging Face, wherever they lie."""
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
    """The beginnings of the real paths in named libraries' own folders. `folders` are those of the `VARIABLES`."""
    for name, folder in folders.items():
        if name in _OWN:
            is_its_own = _BESIDE_A_NAME.sub("", os.path.basename(folder.rstrip("/")).lower()) in _OWN[name]
            caches = [folder if is_its_own else f"{folder}/{_OWN[name][0]}"]
        elif name == "HOME":
            caches = [f"{folder}/{each}" for each in (*_AT_HOME, *(f".cache/{each}" for each in _IN_XDG))]
        else:
            caches = [f"{folder}/{each}" for each in _IN_XDG]
        yield from (f"{os.path.realpath(each)}/" for each in caches)
    yield from (f"{os.path.realpath(folder)}/{each}" for folder in temp_folders for each in _IN_TEMP_FOLDERS)
    yield from _LOCKS


def is_in_a_cache(real_path: str, starts: tuple[str, ...]) -> bool:
    """Whether it is a named library's own file or folder. `starts` include the `cache_starts`."""
    return f"{real_path}/".startswith(starts) or bool(_OF_A_CACHE.search(real_path))


def is_a_folder_for_caches(real_path: str, starts: tuple[str, ...]) -> bool:
    """A library may make such a folder. What else comes to lie in it is no cache for that."""
    is_numbas = re.search(r"_[0-9a-f]{40}$", real_path)
    return bool(is_numbas) or any(each.startswith(f"{real_path}/") for each in starts)
