"""`ignore_files=`: the files that items write and whose loss the user accepts."""

import fnmatch
import glob
import itertools
import os
from collections.abc import Iterable
from pathlib import PurePath
from typing import NamedTuple, Self


class IgnoredFiles(NamedTuple):
    patterns: tuple[str, ...] = ()
    """Absolute, and without links up to their first wildcard."""

    @classmethod
    def of(cls, patterns: Iterable[str | os.PathLike[str]]) -> Self:
        """Relative ones begin at the working folder. One that matches a folder covers all that is in it."""
        return cls(tuple(it for each in map(_resolved, patterns) for it in (each, os.path.join(each, "*"))))

    def matches(self, real_path: str) -> bool:
        """As `fnmatch` does, so `*` also matches a slash."""
        return any(fnmatch.fnmatchcase(real_path, each) for each in self.patterns)


def _resolved(pattern: str | os.PathLike[str]) -> str:
    parts = PurePath(pattern).parts
    fixed = [*itertools.takewhile(lambda part: glob.escape(part) == part, parts)]
    return os.path.join(glob.escape(os.path.realpath(PurePath(*fixed))), *parts[len(fixed) :])
