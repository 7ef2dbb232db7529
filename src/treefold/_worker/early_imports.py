"""A new worker imports the libraries that its job will load, while the job's inputs are still on their way."""

import importlib
import warnings

from treefold._pack.manifest import Imports
from treefold._pack.settings import LIBRARIES, apply_settings, swap_variables
from treefold._worker.importer import finder
from treefold._worker.loaded import Ask, size_thread_pools


def import_libraries(ask: Ask) -> None:
    """They see the same variables, settings and modules of the user's as if the job were loading them."""
    job: Imports = ask("imports")[0]
    size_thread_pools(job.threads)
    finder.callers_folders.add_to_search_path(job.search_path)
    finder.add(job.files)
    finder.settings, finder.variables = job.settings, job.variables
    finder.fetch = lambda name: finder.add(bundle) if (bundle := ask("file", name)[0]) else None
    undo = swap_variables(job.variables)
    apply_settings(job.settings, LIBRARIES.keys() - {"warnings"})
    warnings.simplefilter("ignore")  # The caller's imports have shown theirs, and loading the job sets the filters.
    for name in job.libraries:
        importlib.import_module(name)
    swap_variables(undo)
    finder.fetch = lambda name: None
