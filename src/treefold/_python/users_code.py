"""Tells the user's code from a library's, by its file. `_shipping/pack/packages` decides which modules travel."""

import sys
import sysconfig
import types
from typing import Any

_STANDARD_LIBRARY = (sysconfig.get_path("stdlib"), "<frozen ")


def is_users_function(function: Any) -> bool:
    if type(function) is not types.FunctionType:
        return False
    file, home = function.__code__.co_filename, function.__globals__
    if file.startswith("<") and dict.get(home, "__name__") != "__main__":  # A library may generate its code.
        file = str(dict.get(home, "__file__"))
    return is_users_source(file) and not str(dict.get(home, "__name__")).startswith("treefold.")


def holds_users_code(module: types.ModuleType | None) -> bool:
    """A script, or a module that a worker has from its caller, may have no file."""
    if module is None or module.__name__ == "__main__":
        return True
    is_standard = module.__name__.partition(".")[0] in sys.stdlib_module_names
    return not is_standard and is_users_source(str(getattr(module, "__file__", None)))


def is_of_a_package(kind: type) -> bool:
    """Of one that is installed. The standard library is none."""
    return is_installed(str(getattr(sys.modules.get(kind.__module__), "__file__", "")))


def is_installed(file: str) -> bool:
    return "/site-packages/" in file or "/dist-packages/" in file


def is_users_source(file: str) -> bool:
    return not (file.startswith(_STANDARD_LIBRARY) or is_installed(file) or file.endswith(".so"))
