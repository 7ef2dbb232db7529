"""A new worker imports the libraries that its job will load, while the job's inputs are still on their way."""

import importlib
import importlib.abc
import sys
import warnings

from treefold._libraries import mpi
from treefold._shipping.loading.code_paths import without_strangers
from treefold._shipping.loading.fetching import add_bundles
from treefold._shipping.loading.importer import finder
from treefold._shipping.loading.process import size_thread_pools
from treefold._shipping.pack import questions
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.settings import LIBRARIES, apply_settings, swap_variables


class _TooEarly(BaseException):
    """A library imports a module of the user's that has yet to come. No `except ImportError` may hide that."""


class _OwnModules(importlib.abc.MetaPathFinder):
    def __init__(self, names: frozenset[str]) -> None:
        self._names, self.was_met = names, False

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if name in self._names:
            self.was_met = True
            raise _TooEarly


def import_libraries(ask: Ask) -> None:
    """They see the same variables, settings and modules of the user's as if the job were loading them, or it raises."""
    job = ask(questions.EarlyImports())
    size_thread_pools(job.threads)
    finder.callers_folders.add_to_search_path(job.search_path)
    sys.meta_path.insert(0, own := _OwnModules(job.own_modules))
    finder.settings = job.settings
    finder.fetch = lambda name: add_bundles(ask(questions.BundlesFor(name)), ask)
    undo = swap_variables(without_strangers(job.variables, job.settings, ask))
    apply_settings(job.settings, LIBRARIES.keys() - {"warnings"})
    warnings.simplefilter("ignore")  # The caller's imports have shown theirs, and loading the job sets the filters.
    for name in job.libraries:
        importlib.import_module(name)
    mpi.unlink_segments()
    if own.was_met:
        raise _TooEarly
    sys.meta_path.remove(own)
    swap_variables(undo)
    finder.fetch = lambda name: None
