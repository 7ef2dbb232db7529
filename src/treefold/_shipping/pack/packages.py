"""Tells the user's own modules, which travel with a job, from installed packages, which each node must have."""

import contextlib
import functools
import importlib.metadata
import importlib.util
import json
import os
import re
import site
import sys
import sysconfig
import types
from collections.abc import Iterable, Mapping
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from pathlib import Path
from typing import Any

import cloudpickle

from treefold._system.environment import STARTED_AT_NS
from treefold._system.machine import (
    ALWAYS_COMPARED,
    Installs,
    build_of,
    canonical,
    core_versions,
    installs,
    is_same_build,
)

Builds = dict[str, dict[str, str]]
"""By top-level module: the distributions that provide it, and their builds."""
OTHER_SOFTWARE = "it has other software"
SCRIPT = "__main__"
SCRIPT_NAMES = (SCRIPT, "__mp_main__")
"""The second is its name in a process that `multiprocessing` has spawned."""
_INSIDE_A_PACKAGE = re.compile(r"/(site|dist)-packages/[^/.]+/.")
_TOP_OF_A_FILE = re.compile(r"^\w+(?=[/.])", re.MULTILINE)
_SPELLINGS = {"alpha": "a", "beta": "b", "c": "rc", "pre": "rc", "preview": "rc", "r": "post", "rev": "post"}
_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep


def is_user_module(name: Any) -> bool:
    """Whether a loaded module of this name is the user's own, and can be imported. A script cannot."""
    spec = _loaded_spec(name)
    return spec is not None and is_user_spec(spec) and issubclass(type(sys.modules[name]), types.ModuleType)


def is_users_extension(name: str) -> bool:
    """Whether it is a loaded, compiled module of the user's own."""
    path = vars(sys.modules[name]).get("__file__") if is_user_module(name) else None
    return str(path).endswith(tuple(EXTENSION_SUFFIXES))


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


def has_no_library(folder: str) -> bool:
    return _is_user_path("_", f"{folder}/_") and not _installed_in(folder, own=False)


@functools.cache
def _is_user_path(name: str, path: str) -> bool:
    top = top_of(name)
    if top in ALWAYS_COMPARED:
        return False
    if folder_of_site := re.match(r".*/(site|dist)-packages(?=/)", path):
        return top in _installed_in(folder_of_site[0], own=True)
    # `pip install --target` and environment modules put libraries in folders of any name.
    # The whole name comes first, since a package may have a module of its own name.
    places = (re.match(rf"(.*)/{re.escape(each)}\b", path) for each in (name.replace(".", "/"), top))
    folder = next((place[1] for place in places if place), path)
    return not path.startswith(_STANDARD_LIBRARY) and top not in _installed_in(folder, own=False)


@functools.cache
def _installed_in(folder: str, *, own: bool) -> set[str]:
    """The top-level modules of the user's own distributions there, or of the others."""
    chosen = (each for each in importlib.metadata.distributions(path=[folder]) if _is_own(each) == own)
    lines = (line for each in chosen for line in _record(each).splitlines())
    return {top_of(Path(line.partition(",")[0]).parts[0]) for line in lines if line}


def _is_own(distribution: importlib.metadata.Distribution) -> bool:
    """Whether it was installed from a folder or a repository (PEP 610), and not by a tool that builds all that way."""
    try:
        source = dict(json.loads(distribution.read_text("direct_url.json") or "{}"))
    except (ValueError, TypeError):  # It is damaged. Nodes must then have the same build.
        return False
    if not source.keys() & {"dir_info", "vcs_info"} or "conda" in (distribution.read_text("INSTALLER") or ""):
        return False
    # The folder is PREFIX/lib/python3.N/site-packages.
    prefix = Path(str(distribution.locate_file(""))).parent.parent.parent
    return not any((prefix / mark).is_dir() for mark in (".spack", "easybuild"))


def requirements(modules: Iterable[str]) -> dict[str, str]:
    """The builds of the distributions that provide these modules, and of the loaded ones that those depend on."""
    return by_distribution(builds_for(modules))


def by_distribution(builds: Builds) -> dict[str, str]:
    return {name: build for each in builds.values() for name, build in each.items()}


def core_builds() -> Builds:
    """Every job uses these."""
    return {top: installed.builds(top) for top in ALWAYS_COMPARED[1:]}


def builds_for(modules: Iterable[str]) -> Builds:
    """Those that this process has loaded, or would load now."""
    if not (tops := frozenset(map(top_of, modules)) - sys.stdlib_module_names - {*SCRIPT_NAMES, *ALWAYS_COMPARED}):
        return {}
    installed.look_again()
    specs = frozenset(id(getattr(sys.modules.get(top), "__spec__", None)) for top in tops)  # A reload replaces one.
    return _builds_for(tops, len(sys.modules), specs)


@functools.lru_cache(maxsize=64)
def _builds_for(tops: frozenset[str], modules_loaded: int, specs: frozenset[int]) -> Builds:
    found: Builds = {}
    pending = sorted(tops)
    while pending:
        if (top := pending.pop()) not in found and is_installed(top) and (builds := installed.builds(top)):
            found[top] = builds
            pending += filter(is_library_module, (need.replace("-", "_") for name in builds for need in _needs(name)))
    return found


def is_installed(top: str) -> bool:
    """Whether it is a library's module, and not a copy that another library keeps."""
    spec = getattr(sys.modules[top], "__spec__", None) if top in sys.modules else importlib.util.find_spec(top)
    return not (spec is None or is_user_spec(spec) or (spec.origin or "").startswith(installed.vendored))


@functools.cache
def _providers(top: str) -> list[str]:
    # Most distributions are named after their package, and the full search reads every installed file list.
    found = [*importlib.metadata.distributions(name=top)][:1] or [each for each, tops in _modules() if top in tops]
    return [canonical(entry["Name"]) for each in found if "Name" in (entry := each.metadata)]


@functools.cache
def _modules() -> list[tuple[importlib.metadata.Distribution, set[str]]]:
    """`packages_distributions` takes too long for every new worker."""
    return [
        (each, {*(each.read_text("top_level.txt") or "").split()} or {*_TOP_OF_A_FILE.findall(_record(each))})
        for each in importlib.metadata.distributions()
    ]


def _record(distribution: importlib.metadata.Distribution) -> str:
    try:
        return distribution.read_text("RECORD") or ""
    except UnicodeDecodeError as error:
        return os.fsdecode(error.object)


@functools.cache
def _needs(name: str) -> list[str]:
    """Its dependencies that are installed and not optional."""
    requires = next((each.requires for each in importlib.metadata.distributions(name=name)), None) or ()
    needs = [canonical(re.split(r"[^\w.-]", need)[0]) for need in requires if "extra" not in need]
    return [need for need in needs if any(importlib.metadata.distributions(name=need))]


def search_path() -> list[str]:
    """`sys.path`, and the folders that have left it since a library in use was loaded from them."""
    folders = [os.path.abspath(entry) for entry in sys.path if isinstance(entry, str)]
    return folders + sorted(installed.folders_in_use().difference(folders))


def added_folders() -> list[str]:
    """Those of the search path that are no part of this Python's own environment, as after `pip install --target`."""
    own = tuple(os.path.join(each, "") for each in (sys.prefix, sys.base_prefix, site.USER_SITE) if each)
    return [folder for folder in search_path() if not os.path.join(folder, "").startswith(own)]


class _Installed:
    """The builds in use. pip may replace a distribution under a running process, which keeps what it has loaded."""

    def __init__(self) -> None:
        self._installs: Installs = ()
        self.vendored: tuple[str, ...] = ()
        """Folders in which a package, such as ray, keeps copies of others. They are part of its own build."""
        self._on_disk: dict[str, str] = {}
        self._loaded: dict[str, tuple[object, dict[str, str]]] = {}
        """By module, with its spec, which a reload replaces."""
        self._folders: dict[str, tuple[object, str]] = {}
        """Likewise, the folder of the search path that it came from."""

    def look_again(self) -> None:
        if (now := installs([entry or "." for entry in sys.path])) != self._installs:
            self.vendored = tuple(os.path.join(folder, "") for folder, _ in now if _INSIDE_A_PACKAGE.search(folder))
            self._on_disk = {}
            for cache in (_builds_for, _providers, _needs, _modules, _installed_in, _is_user_path):
                cache.cache_clear()
            importlib.invalidate_caches()
            self._installs = now

    def builds(self, top: str) -> dict[str, str]:
        """Those of the distributions that provide the module, as it was loaded or would be now."""
        if top in ALWAYS_COMPARED:
            return {top: core_versions()[top]} if top in ALWAYS_COMPARED[1:] else {}
        spec = getattr(sys.modules.get(top), "__spec__", None)
        known_spec, builds = self._loaded.get(top, (None, {}))
        if spec is None or spec is not known_spec or not builds:
            builds = {name: self._in_use(name, top, build) for name, build in self.on_disk(top).items()}
            self._loaded[top] = spec, builds
            if builds and (origin := getattr(spec, "origin", None)):
                folder = os.path.dirname(origin).removesuffix(os.sep + top)
                if any(os.path.abspath(each) == folder for each, _ in self._installs):
                    self._folders[top] = spec, folder
        return builds

    def folders_in_use(self) -> set[str]:
        noted = self._folders.copy().items()
        return {folder for top, (spec, folder) in noted if getattr(sys.modules.get(top), "__spec__", None) is spec}

    def on_disk(self, top: str) -> dict[str, str]:
        return {name: build for name in _providers(top) if (build := self._read(name))}

    def _read(self, name: str) -> str:
        """It is empty if only a vendored copy has that name."""
        if (build := self._on_disk.get(name)) is None:
            path = [entry for entry in sys.path if not _INSIDE_A_PACKAGE.search(str(entry))]
            found = importlib.metadata.distributions(name=name, path=path)
            build = self._on_disk[name] = next(map(build_of, found), "")
        return build

    def _in_use(self, name: str, top: str, on_disk: str) -> str:
        own = getattr(sys.modules.get(top), "__dict__", {}).get("__version__")
        # It may have been loaded before anything looked, and replaced since. Otherwise `__version__` is no guide.
        if not isinstance(own, str) or self._installed_at(name) <= STARTED_AT_NS:
            return on_disk
        return on_disk if _is_the_version(own, on_disk) or _is_written_in(sys.modules[top], own) else own

    def _installed_at(self, name: str) -> int:
        entries = (entry for _, found in self._installs for entry in found)
        return next((at for folder, at in entries if canonical(folder.partition("-")[0]) == name), 0)


def _is_the_version(own: str, build: str) -> bool:
    """It may be spelt otherwise, as PEP 440 allows, or leave out the last numbers."""

    def parts(version: str) -> list[str]:
        found = re.findall(r"\d+|[a-z]+", re.split(r"\+| \(", version.lower().removeprefix("v"))[0])
        return [_SPELLINGS.get(each) or each.lstrip("0") for each in found]

    ours = parts(own)
    return ours == (parts(build) + [""] * len(ours))[: len(ours)]


def _is_written_in(module: Any, version: str) -> bool:
    """Whether the files on disk give it that `__version__` too, as when their author forgot to raise it."""
    files = [Path(file)] if isinstance(file := vars(module).get("__file__"), str) else []
    for folder in vars(module).get("__path__", ()):
        files += [*Path(folder).glob("*version*.py"), *Path(folder).glob("*about*.py")]
    line = re.compile(rf"""^(__version__|version|VERSION)\b[\w :=]*= *["']{re.escape(version)}["']""", re.MULTILINE)
    with contextlib.suppress(OSError):
        return any(line.search(each.read_text(errors="replace")) for each in files if each.suffix == ".py")
    return False


installed = _Installed()


def differences(ours: Mapping[str, str], theirs: Mapping[str, str], where: str = "here") -> str:
    """Between a job's builds and a node's."""
    return ", ".join(
        f"{name} is {theirs.get(name, 'missing')} there and {build} {where}"
        for name, build in ours.items()
        if not is_same_build(build, theirs.get(name, ""))
    )
