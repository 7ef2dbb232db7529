"""Tells the user's own modules, which travel with a job, from installed packages, which each node must have."""

import contextlib
import functools
import importlib.metadata
import importlib.util
import json
import os
import re
import sys
import sysconfig
import types
from collections.abc import Iterable
from importlib.machinery import ModuleSpec
from pathlib import Path
from typing import Any

import cloudpickle

from treefold._machine import ALWAYS_COMPARED, build_of, canonical

SCRIPT = "__main__"
SCRIPT_NAMES = (SCRIPT, "__mp_main__")
"""The second is its name in a process that `multiprocessing` has spawned."""
_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep


def is_user_module(name: Any) -> bool:
    """Whether a loaded module of this name is the user's own, and can be imported. A script cannot."""
    spec = _loaded_spec(name)
    return spec is not None and is_user_spec(spec) and issubclass(type(sys.modules[name]), types.ModuleType)


def is_library_module(name: Any) -> bool:
    if (spec := _loaded_spec(name)) is None:  # An extension may make submodules that have no spec.
        return isinstance(name, str) and "." in name and name in sys.modules and is_library_module(top_of(name))
    return not is_user_spec(spec)


def is_importable(obj: Any) -> bool:
    module, name = getattr(obj, "__module__", None), getattr(obj, "__qualname__", None)
    if isinstance(module, str) and module not in sys.modules and is_library_module(top_of(module)):
        with contextlib.suppress(ImportError):  # `np.recarray` names `numpy.rec`, which numpy imports on first use.
            importlib.import_module(module)
    if not (isinstance(name, str) and (is_user_module(module) or is_library_module(module))):
        return False
    found: Any = sys.modules[obj.__module__]
    for part in name.split("."):
        found = getattr(found, part, None)
    return found is obj


def top_of(module: str) -> str:
    return module.partition(".")[0]


def _loaded_spec(name: Any) -> ModuleSpec | None:
    if not isinstance(name, str) or name in SCRIPT_NAMES or top_of(name) in cloudpickle.list_registry_pickle_by_value():
        return None
    return getattr(sys.modules.get(name), "__spec__", None)


def is_user_spec(spec: ModuleSpec) -> bool:
    if spec.has_location and spec.origin:
        return _is_user_path(spec.name, spec.origin)
    return any(_is_user_path(spec.name, path) for path in spec.submodule_search_locations or ())


@functools.cache
def _is_user_path(name: str, path: str) -> bool:
    top = top_of(name)
    if top in ALWAYS_COMPARED:
        return False
    if site := re.match(r".*/(site|dist)-packages(?=/)", path):
        return top in _installed_in(site[0], own=True)
    # `pip install --target` and environment modules put libraries in folders of any name.
    folder = re.sub(rf"(.*)/{re.escape(top)}\b.*", r"\1", path)
    return not path.startswith(_STANDARD_LIBRARY) and top not in _installed_in(folder, own=False)


@functools.cache
def _installed_in(folder: str, *, own: bool) -> set[str]:
    """The top-level modules of the user's own distributions there, or of the others."""
    chosen = (each for each in importlib.metadata.distributions(path=[folder]) if _is_own(each) == own)
    lines = (line for each in chosen for line in (each.read_text("RECORD") or "").splitlines())
    return {top_of(Path(line.partition(",")[0]).parts[0]) for line in lines if line}


def _is_own(distribution: importlib.metadata.Distribution) -> bool:
    """Whether it was installed from a folder or a repository (PEP 610), and not by a tool that builds all that way."""
    source = json.loads(distribution.read_text("direct_url.json") or "{}")
    if not source.keys() & {"dir_info", "vcs_info"} or "conda" in (distribution.read_text("INSTALLER") or ""):
        return False
    # The folder is PREFIX/lib/python3.N/site-packages.
    prefix = Path(str(distribution.locate_file(""))).parent.parent.parent
    return not any((prefix / mark).is_dir() for mark in (".spack", "easybuild"))


def requirements(modules: Iterable[str]) -> dict[str, str]:
    """The builds of the distributions that provide these modules, and of the loaded ones that those depend on."""
    return _requirements(frozenset(map(top_of, modules)) - sys.stdlib_module_names, len(sys.modules))


@functools.lru_cache(maxsize=64)
def _requirements(tops: frozenset[str], modules_loaded: int) -> dict[str, str]:
    found: dict[str, str] = {}
    pending = [name for top in tops - {*SCRIPT_NAMES, *ALWAYS_COMPARED} for name in _providers(top)]
    while pending:
        if (name := pending.pop()) not in found:
            found[name], needs = _describe(name)
            pending += (need for need in needs if is_library_module(need.replace("-", "_")) and _providers(need))
    return found


@functools.cache
def _providers(top: str) -> list[str]:
    top = top.replace("-", "_")
    spec = getattr(sys.modules[top], "__spec__", None) if top in sys.modules else importlib.util.find_spec(top)
    if spec is None or is_user_spec(spec):
        return []
    # Most distributions are named after their package, and the full search reads every installed file list.
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        return [canonical(importlib.metadata.distribution(top).name)]
    return [*map(canonical, _distributions().get(top, ()))]


@functools.cache
def _describe(name: str) -> tuple[str, list[str]]:
    """Its build, and those of its dependencies that are installed and not optional."""
    distribution = importlib.metadata.distribution(name)
    needs = [canonical(re.split(r"[^\w.-]", need)[0]) for need in distribution.requires or () if "extra" not in need]
    return build_of(distribution), [need for need in needs if any(importlib.metadata.distributions(name=need))]


_distributions = functools.cache(importlib.metadata.packages_distributions)
