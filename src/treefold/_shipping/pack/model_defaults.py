"""The defaults of a module's pydantic model, which a worker's import compiles into validators."""

import pathlib
import uuid
from typing import Any

from treefold._libraries.pydantic import rebuild
from treefold._python.objects import ATOMS, walk
from treefold._shipping.pack.packages import is_importable, is_user_module


def plain_defaults(kind: type) -> dict[str, Any]:
    """Those in force. A change to a field counts only once the model has been rebuilt."""
    fields = vars(kind).get("__pydantic_fields__", {})
    defaults = {name: field.default for name, field in fields.items()} | _compiled_defaults(kind)
    return {name: default for name, default in defaults.items() if name in fields and is_plain(default)}


def is_plain(value: Any) -> bool:
    if type(value) in (tuple, list, set, frozenset, dict):
        return all(map(is_plain, value.items() if type(value) is dict else value))
    return type(value) in ATOMS or issubclass(type(value), pathlib.PurePath | uuid.UUID)


def _compiled_defaults(kind: type) -> dict[str, Any]:
    for part in walk([vars(kind).get("__pydantic_core_schema__")], _parts_of, ends=()):
        if (
            type(part) is dict
            and part.get("cls") is kind
            and type(fields := part.get("schema", {}).get("fields")) is dict
        ):
            return {name: each["schema"]["default"] for name, each in fields.items() if "default" in each["schema"]}
    return {}


def set_defaults(kind: type, callers: dict[str, Any]) -> None:
    if repr(plain_defaults(kind)) == repr(callers):
        return
    for name, default in callers.items():
        vars(kind)["__pydantic_fields__"][name].default = default
    held = {each: classes_in_schema(each) for each in walk([object], type.__subclasses__, ends=())}
    holders = [each for each in held if kind in held[each] and each is not kind and is_importable(each)]
    # A model copies the schemas of those that it holds, so they come first.
    for each in (kind, *sorted(holders, key=lambda each: len(held[each]))):
        rebuild(each)


def classes_in_schema(kind: type) -> list[type]:
    """Those of the user's modules. A model makes their objects, though no code names them."""
    if type(schema := vars(kind).get("__pydantic_core_schema__")) is not dict:
        return []
    classes = (each for each in walk([schema], _parts_of, ends=()) if issubclass(type(each), type))
    return [each for each in classes if is_user_module(each.__module__) and is_importable(each)]


def _parts_of(part: Any) -> Any:
    return part.values() if type(part) is dict else part if type(part) in (list, tuple) else ()
