"""A module may make a folder under a new name for each run. Those of the workers' imports would pass for later runs."""

import os
from collections.abc import Mapping
from pathlib import PurePath
from typing import Any


def paths_among(variables: Mapping[str, Any]) -> dict[str, str]:
    """By name: the real path that each text would be."""
    texts = {name: str(each) for name, each in [*variables.items()] if issubclass(type(each), str | PurePath)}
    return {name: os.path.realpath(text) for name, text in texts.items() if len(text) < 4096 and text.isprintable()}


def is_within(path: str, folder: str) -> bool:
    return f"{path}/".startswith(f"{folder}/")


def all_lie_beside(variables: Mapping[str, Any], names: tuple[str, ...], folder: str) -> bool:
    """Whether each of those names a path in its parent, and none in itself."""
    paths = paths_among({name: variables.get(name) for name in names}).values()
    return sum(is_within(each, os.path.dirname(folder)) and not is_within(each, folder) for each in paths) == len(names)
