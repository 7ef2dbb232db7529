"""A class that a worker makes again is unknown to JAX there, which would take its objects for leaves."""

import importlib.util
import inspect
import sys
from typing import Any, NoReturn

from treefold._errors import NotSerializable
from treefold._libraries.row import Recipe

_HOME = "jax._src.tree_util"


def registration_of_a_pytree(kind: type) -> Recipe | None:
    if not (entry := getattr(sys.modules.get(_HOME), "_registry", {}).get(kind)):
        return None
    flatten = entry.to_iter
    is_jaxs = inspect.isfunction(flatten) and flatten.__module__ == _HOME
    held = inspect.getclosurevars(flatten).nonlocals if is_jaxs else {}
    if "data_fields" in held:
        fields = held["data_fields"], held["meta_fields"]
        dropped = sorted({*getattr(kind, "__dataclass_fields__", ())}.difference(*fields))
        return _register, (kind, "register_dataclass", *fields, dropped)
    if is_jaxs and getattr(entry.from_iter, "__qualname__", "").startswith("register_static."):
        return _register, (kind, "register_static")
    if entry.from_iter == getattr(kind, "tree_unflatten", None):
        return _register, (kind, "its methods")
    return _register, (kind, "")


def _register(names: set[str], kind: Any, how: str, *arguments: Any) -> None:
    """JAX keeps its functions for later jobs, so they must not be this job's. Its code mentions the `names`."""

    def refuse(*_: Any) -> NoReturn:
        raise NotSerializable(
            f"`{kind.__qualname__}` is registered with JAX in your process, and that does not travel. Define and "
            "register it in a module, or repeat the registration in setup=."
        )

    if not importlib.util.find_spec("jax"):  # Then the job does not use it here.
        return
    if kind in (trees := importlib.import_module(_HOME))._registry:  # `setup` or a base class has done it.
        return
    if any(name.startswith("register_") and hasattr(trees, name) for name in names):  # A second time would raise.
        return
    if not how:
        trees.register_pytree_node(kind, refuse, refuse)
    elif how != "its methods":
        getattr(trees, how)(kind, *arguments)
    elif hasattr(kind, "tree_flatten_with_keys"):
        trees.register_pytree_with_keys(
            kind, lambda it: it.tree_flatten_with_keys(), lambda *it: kind.tree_unflatten(*it)
        )
    else:
        trees.register_pytree_node(kind, lambda it: it.tree_flatten(), lambda *it: kind.tree_unflatten(*it))
