"""Removes the empty folder that an import has made for its run, where the job uses the caller's."""

import contextlib
import os
import tempfile
from typing import Any

from treefold._system.run_folders import is_within, paths_among
from treefold._worker.checks import import_guard
from treefold._worker.checks.looks import Looks
from treefold._worker.loading.namespaces import imported


def remove_stray_folders(ask: Any) -> None:
    while import_guard.new_folders:
        module, folder = import_guard.new_folders.pop(0)
        with Looks.unnoticed(), contextlib.suppress(OSError):
            held, own = imported.get(module, {}), os.environ.copy() | {".": ".", "": tempfile.tempdir}
            names = sorted(name for name, path in paths_among(held).items() if is_within(path, folder))
            is_in_use = any(folder in os.path.abspath(each or "/") for each in own.values())
            if names and not is_in_use and ask("names_another_folder", module, tuple(names), folder)[0]:
                inner = [each for _, each in import_guard.new_folders if is_within(each, folder)]
                if not any(files for *_, files in os.walk(folder)):
                    for each in reversed([folder, *inner]):
                        os.rmdir(each)
