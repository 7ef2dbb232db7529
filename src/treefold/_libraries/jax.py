"""JAX's arrays and compiled functions."""

import functools
import sys
from typing import Any

import numpy as np

from treefold._libraries.row import Recipe


def reduce_jax_array(array: Any) -> Any:
    return _jax_array, (sys.modules["jax"].device_put, np.asarray(array), array.weak_type)


def _jax_array(device_put: Any, values: np.ndarray, is_weak: bool) -> Any:
    array = device_put(values)
    if is_weak:
        array.aval = array.aval.update(weak_type=True)
    return array


def _new_jax_function(kind: Any, state: dict[str, Any]) -> Any:
    (function := kind.__new__(kind)).__setstate__(state)
    return functools.update_wrapper(function, state["fun"], updated=())


def recipe_of_jax_function(obj: Any) -> Recipe | None:
    return (_new_jax_function, (type(obj), obj.__getstate__())) if type(obj).__name__ == "PjitFunction" else None
