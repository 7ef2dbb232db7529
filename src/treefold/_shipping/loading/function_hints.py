"""Fetches the globals that a function's hints name in text. They are looked up in a plain dict, which tells no miss."""

import functools
import inspect
import sys
import typing
from typing import Any

from treefold._shipping.loading.namespaces import fetch_into


def install() -> None:
    vars(typing)["get_type_hints"] = _fetching(typing.get_type_hints)
    get_annotations = _fetching(inspect.get_annotations)
    for module in (inspect, sys.modules[get_annotations.__module__]):  # From Python 3.14 it is annotationlib's.
        vars(module)["get_annotations"] = get_annotations


def _fetching(resolve: Any) -> Any:
    @functools.wraps(resolve)
    def fetch_and_resolve(obj: Any, *arguments: Any, **keywords: Any) -> Any:
        while True:
            try:
                return resolve(obj, *arguments, **keywords)
            except NameError as error:
                if not (error.name and fetch_into(getattr(inspect.unwrap(obj), "__globals__", {}), error.name)):
                    raise

    return fetch_and_resolve
