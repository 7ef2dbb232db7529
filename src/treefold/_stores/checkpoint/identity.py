"""A job's identity: a digest, or *fact*, for each thing that can change its values, under a name that finds it again.

Workers fetch some globals and open files only as they go. So the facts grow during a job, and one that resumes looks
up those that the save has.
"""

import contextlib
import importlib.metadata
import pickle
import re
import secrets
import sys
from collections.abc import Iterable, Sequence
from typing import Any

from treefold._errors import EnvironmentMismatch
from treefold._libraries.cache_folders import SET_FROM_TMPDIR
from treefold._python.containers import children_of, container_kind
from treefold._report.output import logging_levels
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.digests import DIGEST_BYTES, Digester
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.modules import catalogue
from treefold._shipping.pack.packages import SCRIPT, is_library_module, requirements
from treefold._shipping.pack.reach import label
from treefold._shipping.pack.settings import LIBRARIES, Settings, capture_variables
from treefold._shipping.pack.variables import leaves
from treefold._system.machine import ALWAYS_COMPARED, build_of, core_versions

_ABSENT = "absent"
_READS_ARGUMENTS = frozenset({"argv", "parse_args", "parse_known_args"})
_FINDS_ITS_FOLDER = re.compile(rb"__file__|__path__|__spec__|resources|pkgutil|getfile")
"""The same text in another place may read other files."""
_READS_LEVELS = frozenset({"isEnabledFor", "getEffectiveLevel"})
_READS_TIMES = re.compile(r"(?i)\b(st_|get)?[mc]time(_ns)?\b|\bst_(ino|nlink|mode|[ug]id)\b")
TIMES = "times "
"""The fact that the job's code may go by more of a file than its bytes."""


class Identity:
    """Its methods are called with the lock that guards the shipment."""

    def __init__(self, shipment: Shipment, roots: dict[str, Any], settings: Settings, common: list[Any]) -> None:
        """`roots` are the call's functions and options, by the words for them. Items share the `common` objects."""
        self._shipment, self._settings, self._digester = shipment, settings, Digester(shipment)
        self._facts: dict[str, str] = {}
        self._reached = (0, 0, 0, 0)
        self._sent: set[tuple[Any, str]] = set()
        self._arguments, self._levels = list(sys.argv), sorted(logging_levels().items())
        self.sources: set[str] = set()
        """The Python files whose every use by a worker is covered by a fact."""
        self.doubts: list[str] = []
        """Why no later run will match."""
        captured = (leaf for name, root in roots.items() if callable(root) for leaf in leaves(name, root, ()))
        for name, value in captured:
            key = f"captured {name}"
            while key in self._facts:
                key += "'"
            self._add(key, value, is_remembered=True)
        for name, root in roots.items():
            self._add(f"call {name}", root, is_remembered=True)
        self._add("call the set of environment variables", sorted(capture_variables(shipment.reach.strings)))
        self.update(is_remembered=True)
        for each in common:
            self._digester.share(each)

    @property
    def facts(self) -> dict[str, str]:
        if any(map(_READS_TIMES.search, self._digester.library_names)):  # No code names a default or a partial's.
            self._note([TIMES])
        return self._facts | {f"class {name}": digest for name, digest in self._digester.classes.items()}

    def update(self, *, is_remembered: bool = False) -> None:
        """Add what has come into the job's reach."""
        reach = self._shipment.reach
        if self._reached == (reached := (len(reach.sent), len(reach.modules), len(reach.strings), len(reach.classes))):
            return
        self._reached = reached
        new = sorted((each for each in reach.sent if each not in self._sent), key=lambda each: (str(each[0]), each[1]))
        self._sent.update(new)
        for owner, name in new:
            if isinstance(owner, type):
                self._digester.of(owner)
            elif isinstance(owner, int):  # No other process can name it, but one that starts alike finds it alike.
                key = f"unnamed {list(filter(_is_unnamed, reach.spaces)).index(owner)} {name}"
                self._add(key, reach.value_of(owner, name), is_remembered=is_remembered)
            elif not is_library_module(owner):
                self._add(f"global {owner} {name}", self._global(owner, name), is_remembered=is_remembered)
        for kind in list(reach.classes):
            self._digester.of(kind)
        self.note_modules(reach.modules)
        variables = {*capture_variables(reach.strings), *filter(str.isupper, reach.strings)}
        self._note(f"variable {name}" for name in variables)
        self._note_builds(core_versions() | requirements(reach.modules))
        if not (_READS_ARGUMENTS.isdisjoint(reach.names) and _READS_ARGUMENTS.isdisjoint(name for _, name in new)):
            self._note(["arguments "])
        if not _READS_LEVELS.isdisjoint(reach.names):
            self._note(["levels "])
        if _READS_TIMES.search(
            " ".join([*reach.names, *filter(str.isidentifier, reach.strings), *(name for _, name in new)])
        ):
            self._note([TIMES])

    def note_modules(self, names: Iterable[str]) -> None:
        for name, file in pickle.loads(catalogue.bundle(names)).items():
            self._note([f"module {name}"])
            self.sources.add(file.path)
            if not file.is_loaded and any(word.encode() in file.content for word in _READS_ARGUMENTS):
                self._note(["arguments "])
            if not file.is_loaded and any(word.encode() in file.content for word in _READS_LEVELS):
                self._note(["levels "])
            if not file.is_loaded and _READS_TIMES.search(file.content.decode("latin-1")):
                self._note([TIMES])

    def note_question(self, space: Any, name: str | None) -> None:
        """That a worker looked for a global matters even if there was none."""
        if isinstance(space, str):
            self._note([f"global {space} {name}" if name else f"names {space}"])

    def note_variable(self, name: str) -> None:
        self._note([f"variable {name}"])

    def note_search(self, module: str) -> None:
        """That a worker looked for a module matters even if there was none."""
        self.note_modules([module])
        self._note([f"module {module}"])

    def note_settings(self) -> None:
        for name in self._settings:
            with contextlib.suppress(EnvironmentMismatch):  # Then no worker can import that library.
                self._note([f"settings {name}"])

    def note_imports(self, modules: list[str]) -> list[str]:
        """Those that a worker has, by whatever way. It gives those of which no fact can be had here."""
        self.note_modules(modules)
        self._note_builds(requirements(modules))
        self._note(f"settings {name}" for name in modules if name in LIBRARIES)
        tops = {name for name in modules if "." not in name} - sys.stdlib_module_names - {*ALWAYS_COMPARED}
        return sorted(name for name in tops if not (_is_the_users(name) or requirements([name])))

    def adopt(self, facts: dict[str, str]) -> None:
        self._facts = facts | self._facts

    def differences(self, facts: dict[str, str]) -> list[str]:
        """The words for each of a save's facts that is not so now. Digest its items first, for their classes."""
        differing = [key for key in facts if not key.startswith("class ") and self._now(key) != facts[key]]
        classes = self.facts  # One that nothing has led to here was of no use to the saved items.
        differing += [key for key in facts if key.startswith("class ") and classes.get(key, facts[key]) != facts[key]]
        return list(dict.fromkeys(map(_words_for, differing)))

    def _note(self, keys: Iterable[str]) -> None:
        self._facts |= {key: self._now(key) for key in keys if key not in self._facts}

    def _note_builds(self, builds: dict[str, str]) -> None:
        """Those that the nodes must have. The disk may have others by now."""
        self._facts = {f"library {name}": build for name, build in builds.items()} | self._facts

    def _add(self, key: str, value: Any, *, is_remembered: bool = False) -> None:
        self._digester.failure = ""
        digest = self._digester.of(value, key * is_remembered).hex()
        if self._digester.failure:
            self.doubts.append(f"{_words_for(key)} cannot be compared between runs ({self._digester.failure})")
        # A submitted job's caller may have changed it since it was compared with a save.
        self._facts[key] = digest if self._facts.get(key, digest) == digest else secrets.token_hex(DIGEST_BYTES)

    def _now(self, key: str) -> str:
        if key in self._facts:
            return self._facts[key]
        kind, _, name = key.partition(" ")
        match kind:
            case "global":
                value: Any = self._global(*name.split(" ", 1))
            case "names":
                value = sorted(self._globals(name))
            case "module":
                file = pickle.loads(catalogue.bundle([name])).get(name)
                value = file and [
                    file.content,
                    _FINDS_ITS_FOLDER.search(file.content) and file.path,
                    *(content for _, content in file.libraries),
                ]
            case "variable":
                value = None if name == SET_FROM_TMPDIR else capture_variables([name]).get(name)
            case "arguments":
                value = self._arguments
            case "levels":
                value = self._levels
            case "settings":
                value = _settings_of(name, self._settings)
            case "library":
                return _version_of(name)
            case _:
                return _ABSENT
        return self._digester.of(value).hex()

    def _globals(self, space: str) -> Any:
        return self._shipment.reach.read(space, globals_of(sys.modules[space])) if space in sys.modules else {}

    def _global(self, space: str, name: str) -> list[Any]:
        held = self._globals(space)
        return [held[name]] if name in held else []

    def digest_of_items(self, items: Sequence[Any]) -> bytes:
        return self._digester.of(list(items) if type(items) is tuple else items)


def types_in(initial: Any) -> Any:
    """All that an item's value may take from `initial`."""
    if container_kind(initial.__class__):
        return type(initial), [(key, types_in(part)) for key, part in children_of(initial)]
    dtypes = initial.dtypes.items() if hasattr(initial, "columns") else [getattr(initial, "dtype", None)]
    return type(initial), [*map(str, dtypes)], getattr(initial, "ndim", None)


def _is_the_users(module: str) -> bool:
    return module in pickle.loads(catalogue.bundle([module]))


def _is_unnamed(space: object) -> bool:
    return isinstance(space, int)


def _settings_of(library: str, settings: Settings) -> Any:
    state: Any = pickle.loads(settings[library]) if library in settings else None
    if library == "warnings":  # Each import adds filters, which matter only before one that raises.
        return state[: max((at + 1 for at, each in enumerate(state) if each[0] == "error"), default=0)]
    return state[2:] if library == "sys" else state  # Most programs' arguments are nothing to `fn`.


def _version_of(name: str) -> str:
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        return core_versions().get(name) or build_of(importlib.metadata.distribution(name))
    return _ABSENT


def _words_for(key: str) -> str:
    kind, _, name = key.rstrip("'").partition(" ")
    space, _, variable = name.partition(" ")
    return {
        "call": name,
        "captured": f"`{name}`",
        "global": f"`{label(space, variable)}`",
        "unnamed": f"`{variable}`",
        "class": f"the class `{name.removeprefix(f'{SCRIPT}.')}`",
        "names": f"the set of globals in `{name}`",
        "module": f"the source of `{name}`",
        "variable": f"${name}",
        "arguments": "`sys.argv`",
        "levels": "a logger's level",
        "settings": "the working folder" if name == "os" else f"a setting of {name}",
        "library": f"the version of {name}",
    }.get(kind, key)
