"""The files of the user's modules that a job turns out to need. Each travels once, in a numbered bundle."""

import functools
import pickle
from typing import Any


class LateFiles:
    def __init__(self, first_bundle: bytes) -> None:
        """The first goes with the job's inputs."""
        self._first_bundle = first_bundle
        self.bundles: list[bytes] = []
        self._numbers: dict[str, int] = {}

    @functools.cached_property
    def first_names(self) -> frozenset[str]:
        return frozenset(pickle.loads(self._first_bundle))

    def numbers_for(self, bundle: bytes) -> list[int]:
        """The bundles that have those files. So every node gets one text of a module that is being edited."""
        files: dict[str, Any] = pickle.loads(bundle) if bundle != self._first_bundle else {}
        files = {name: file for name, file in files.items() if name not in self.first_names}
        if new := {name: file for name, file in files.items() if name not in self._numbers}:
            self._numbers |= dict.fromkeys(new, len(self.bundles))
            self.bundles.append(pickle.dumps(new))
        return sorted({self._numbers[name] for name in files})
