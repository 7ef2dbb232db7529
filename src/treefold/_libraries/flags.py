"""The values of absl's flags. Its own, such as `--log_dir`, are about one process."""

import enum
import importlib
from typing import Any


def get_flags(module: Any) -> dict[str, tuple[Any, bool]]:
    """Each with whether it holds the names of an enum's members, whose class a worker may have yet to import."""
    flags = module.FLAGS
    homes = flags.flags_by_module_dict().items() if flags.is_parsed() else ()
    values = {each.name: each.value for home, defined in homes if not home.startswith("absl") for each in defined}
    return {name: pair for name, value in sorted(values.items()) if (pair := _as_plain(value))}


def _as_plain(value: Any) -> tuple[Any, bool] | None:
    parts = value if type(value) is list else [value]
    if all(type(each) in (str, int, float, bool, type(None)) for each in parts):
        return value, False
    if all(isinstance(each, enum.Enum) for each in parts):
        return [each.name for each in parts] if parts is value else value.name, True
    return None


def set_flags(module: Any, callers: dict[str, tuple[Any, bool]]) -> None:
    flags = module.FLAGS
    for name, (value, is_named) in callers.items():
        if name in flags:
            parse = flags[name].parser.parse if is_named else lambda each: each
            flags[name].value = [*map(parse, value)] if type(value) is list else parse(value)
    if callers:
        flags.mark_as_parsed()


def reduce_flags(flags: Any) -> Any:
    """What `DEFINE_integer` returns holds them."""
    return (_global_flags, ()) if flags is _global_flags() else NotImplemented


def _global_flags() -> Any:
    return importlib.import_module("absl.flags").FLAGS
