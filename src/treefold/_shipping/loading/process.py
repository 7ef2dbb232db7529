"""What a job changes in its whole process: environment variables, libraries' settings and thread pools."""

import functools
import os
import pickle

from threadpoolctl import ThreadpoolController

from treefold._libraries import table as libraries
from treefold._shipping.loading.code_paths import without_strangers
from treefold._shipping.loading.environ import reads
from treefold._shipping.loading.importer import finder
from treefold._shipping.loading.login import for_programs, library_path_of, variables_of, without_a_strangers_home
from treefold._shipping.loading.umask import take_umask_of
from treefold._shipping.pack.manifest import Manifest
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.settings import swap_variables, with_absences
from treefold._system.lifetimes import Lifetime, State
from treefold._system.machine import THREAD_VARIABLES


class _Process(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.job: Manifest | None = None
        """The one whose variables and settings it has."""
        self.undo: dict[str, str | None] = {}


_process = _Process()


class JobVariables:
    """The caller's environment variables, as far as they have come."""

    def __init__(self, manifest: Manifest, secrets: bytes, ask: Ask) -> None:
        variables, secret_settings = pickle.loads(secrets) if secrets else ({}, {})
        manifest.settings.update(secret_settings)
        self._manifest, self._ask = manifest, ask
        self._values = with_absences(self._usable(variables))
        self._settled = set(self._values)
        self._library_path = library_path_of(
            manifest.standpoint.login, lambda entry: self._usable({"LD_LIBRARY_PATH": entry})["LD_LIBRARY_PATH"]
        )

    @property
    def are_in_force(self) -> bool:
        return _process.job is self._manifest

    def enter(self) -> None:
        finder.settings = self._manifest.settings
        reads.settled, reads.callers = self._settled, self._values
        if not self.are_in_force:
            libraries.forget()
            swap_variables(_process.undo)
            reads.login = login = self._manifest.standpoint.login
            take_umask_of(self._manifest.standpoint)
            values = variables_of(self._manifest.standpoint) | self._library_path | self._values
            _process.undo = swap_variables(for_programs(login, values))
            _process.job = self._manifest

    def add(self, variables: dict[str, str | None]) -> None:
        new = self._usable({name: value for name, value in variables.items() if name not in self._settled})
        self._values |= new
        self._settled |= new.keys()
        _process.undo = swap_variables(for_programs(self._manifest.standpoint.login, new)) | _process.undo

    @staticmethod
    def undo_those_of(manifest: Manifest) -> None:
        """They may be secrets."""
        if _process.job is manifest:
            swap_variables(_process.undo)
            _process.job, _process.undo, reads.callers = None, {}, {}

    def _usable(self, variables: dict[str, str | None]) -> dict[str, str | None]:
        return without_a_strangers_home(without_strangers(variables, self._manifest.settings, self._ask))


@functools.cache
def size_thread_pools(count: int) -> None:
    """Those that a worker has loaded, and those it will load. They start at one thread."""
    if count != 1:
        os.environ.update(dict.fromkeys(THREAD_VARIABLES, str(count)))
        ThreadpoolController().limit(limits=count)
