"""Which paths hold a submitted script's data. All do, but for treefold's own and libraries' caches."""

import os
import re
import site
import sys
import sysconfig
from collections.abc import Iterable
from pathlib import Path

from treefold._libraries.cache_folders import (
    VARIABLES,
    cache_starts,
    is_a_folder_for_caches,
    is_in_a_cache,
    is_made_on_first_use,
)
from treefold._runs.trails import folders_above
from treefold._system.interpreter import software_folders

_OF_A_CHECKPOINT = re.compile(r"(.*)/(format(\.[0-9a-f]+\.unfinished)?|job-[0-9a-f]{16}(/.*)?)")


class Scope:
    def __init__(self, script: str, working_folder: str, own_folders: Iterable[str]) -> None:
        def apart_from_the_project(starts: Iterable[str]) -> tuple[str, ...]:
            return tuple(it for it in starts if not (script.startswith(it) or f"{working_folder}/".startswith(it)))

        caches = cache_starts({name: os.environ[name] for name in VARIABLES if os.environ.get(name)}, ["/tmp"])
        own = (f"{os.path.realpath(each)}/" for each in own_folders)
        self._passed_over = ("/proc/", "/sys/", *own, *apart_from_the_project(caches))
        self.above = {folder for each in self._passed_over for folder in folders_above(f"{each}_")}
        """The folders that lead to those, and to checkpoints."""
        installed = [*site.getsitepackages(), site.getusersitepackages(), sysconfig.get_path("stdlib"), sys.executable]
        installed += software_folders()
        self.installed = apart_from_the_project([*installed, "/var/cache/", str(Path(__file__).parents[1])])
        """Each machine may have its own copy, so looks there are not compared. Changes are undone as anywhere."""
        self._checkpoints: set[str] = set()

    def counted(self, name: str, *, follow: bool = True) -> str:
        """Its real path, or nothing if it holds no data of the script's."""
        if not name.startswith("/") or "/__pycache__/" in f"{name}/" or name.startswith(self._passed_over):
            return ""
        folder, last = os.path.split(name.rstrip("/"))
        path = os.path.realpath(name) if follow or last in (".", "..") else os.path.join(os.path.realpath(folder), last)
        if path in self.above or ((saved := _OF_A_CHECKPOINT.fullmatch(path)) and saved[1] in self._checkpoints):
            return ""
        is_a_device = path.startswith("/dev/") and not path.startswith("/dev/shm/")
        is_a_caches = is_in_a_cache(path, self._passed_over) or is_a_folder_for_caches(path, ())
        return "" if is_a_device or is_a_caches or is_made_on_first_use(path) else path

    def add_a_checkpoint(self, place: str) -> list[str]:
        """A restart is meant to read those saves. It gives the folders that lead there."""
        self._checkpoints.add(place := os.path.realpath(place))
        self.above.update(folders := [place, *folders_above(place)])
        return folders
