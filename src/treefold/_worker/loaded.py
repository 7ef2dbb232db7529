"""One copy of a job's state in a worker, with its own modules and classes. Pickles call its methods as they load."""

import builtins
import contextlib
import functools
import os
import sys
import types
from collections import ChainMap
from collections.abc import Callable, Sequence
from typing import Any, ClassVar

import numpy as np
from threadpoolctl import ThreadpoolController

from treefold._core.tree import Span
from treefold._errors import NotSerializable
from treefold._fold.fold import Folder, Observers
from treefold._fold.initial import NO_INITIAL
from treefold._fold.notes import noting_place
from treefold._machine import THREAD_VARIABLES
from treefold._ship.arrays import buffers_at
from treefold._ship.identity import Originals, Space, globals_of
from treefold._ship.job import Manifest
from treefold._ship.packages import SCRIPT
from treefold._ship.packet import Packet, split
from treefold._ship.pickling import Loader, by_name
from treefold._ship.reach import Setting
from treefold._ship.settings import LIBRARIES, apply_settings, swap_variables
from treefold._ship.variables import Variables, variables_of
from treefold._values.arrays import Array
from treefold._worker.importer import finder
from treefold._worker.inputs import Extent, Mapping

Ask = Callable[..., tuple[Any, list[memoryview]]]
"""Puts a question to the driver. See `Answers`."""


class _Module(types.ModuleType):
    """It holds the globals that travelled, and refuses the caller's others."""

    def __getattr__(self, name: str) -> Any:
        if not name.startswith("__") and name in vars(self).get("__callers_names__", [name]):
            finder.job.refusal = f"`{self.__name__}.{name}` did not travel: fn must name it, and it must pickle."
            raise NotSerializable(finder.job.refusal)
        raise AttributeError(f"module {vars(self).get('__name__')!r} has no attribute {name!r}")


class LoadedJob(Originals):
    _undo_variables: ClassVar[dict[str, str | None]] = {}

    def __init__(self, manifest: Manifest, buffers: list[list[Extent]], ask: Ask) -> None:
        super().__init__()
        self.manifest, self.mappings, self._ask = manifest, [*map(Mapping, buffers)], ask
        self.modules: dict[Space, types.ModuleType] = {}
        self.on_load: Callable[[], None] = lambda: None
        self.files: list[Array] = []
        """The memory that is a file's in the caller."""
        self.refusal = ""
        self._regions: list[memoryview] = []

    def start(self, *, check_op: bool) -> None:
        with noting_place("loading fn, op and the modules that they use"):
            _size_thread_pools(self.manifest.threads)
            sys.path += [entry for entry in self.manifest.search_path if entry not in sys.path]
            self.new_module(SCRIPT)
            self.enter()
            self.roots, *_ = (self._load_part(each, lambda k: self.mappings[k].view()) for each in self.manifest.parts)
            np.seterrcall(self.roots["error_callback"])
        self.folder = Folder(self.roots["fn"], self.roots["op"], self.roots.get("initial", NO_INITIAL), check_op)
        self.ownership = self.folder.ownership
        if self.roots["setup"]:
            with noting_place("setup"):
                self.roots["setup"]()

    def enter(self) -> None:
        if finder.job is not self:
            if finder.job:
                finder.job.leave()
            finder.job, LoadedJob._undo_variables = self, swap_variables(self.manifest.variables)
            sys.modules.update({name: each for name, each in self.modules.items() if isinstance(name, str)})
            apply_settings(self.manifest.settings, LIBRARIES)

    def leave(self) -> None:
        if finder.job is self:
            finder.job = None
            swap_variables(LoadedJob._undo_variables)
            for name in self.modules.keys() - {SCRIPT}:
                sys.modules.pop(str(name), None)

    def close(self) -> None:
        self.leave()
        for module in self.modules.values():
            globals_of(module).clear()
        vars(self).clear()  # these refer to each other

    def fold(self, span: Span, page: memoryview | None, observers: Observers | None = None) -> Any:
        """With no page, one that is needed is fetched."""
        self.enter()
        self.local, items, first = {}, self.manifest.inline_items, 0
        if not isinstance(items, range):
            per_page, at_hand = self.manifest.page_items, items or page
            number, first = (span[0] // per_page, span[0] - span[0] % per_page) if per_page else (0, 0)
            with noting_place(f"loading item {span[0]} or one near it"):
                packet, beside = split(memoryview(at_hand)) if at_hand else self._ask("page", number)
                loader = self._loader(packet, beside.__getitem__, self.roots["items"])[0]
                items, self.local = loader.load(), loader.load()
        try:
            return self.folder.fold(items[span[0] - first : span[1] - first], span[0], observers)
        finally:
            if self.refusal:
                raise NotSerializable(self.refusal)

    def variables(self) -> Variables:
        yield from ((name, self.roots[name]) for name in ("fn", "op"))
        yield from ((f"a {type(each).__name__} that the items share", each) for each in self.roots["items"])
        yield from variables_of(
            {space: globals_of(each) for space, each in self.modules.items()}, self.objects.values()
        )

    def _load_part(self, packet: Packet, view: Callable[[int], memoryview]) -> Any:
        loader, regions = self._loader(packet, view, ())
        roots = loader.load()
        while type(entry := loader.load()) is list:
            pass
        self.objects |= entry
        self._regions += regions
        self.files += map(np.asarray, buffers_at(packet.files, regions.__getitem__))
        return roots

    def _loader(
        self, packet: Packet, view: Callable[[int], memoryview], primed: Sequence[Any]
    ) -> tuple[Loader, list[memoryview]]:
        regions = [view(each) if isinstance(each, int) else memoryview(bytearray(each)) for each in packet.regions]
        buffers = buffers_at(packet.places, lambda k: regions[k] if k >= 0 else self._regions[-1 - k])
        stream = view(packet.stream) if isinstance(packet.stream, int) else packet.stream
        return Loader(stream, buffers, self, ChainMap(self.local, self.objects), primed), regions

    def ask_if_running(self, *question: Any) -> Any:
        with contextlib.suppress(LookupError):
            return self._ask(*question)[0]

    def new_module(self, space: Space) -> types.ModuleType:
        if space not in self.modules:
            self.modules[space] = module = _Module(str(space))
            self.spaces[space] = globals_of(module)
            self.spaces[space]["__builtins__"] = vars(builtins)
            sys.modules.update({space: module} if isinstance(space, str) else {})
        return self.modules[space]

    def module(self, space: Space, is_by_value: bool) -> Any:
        return self.new_module(space) if is_by_value else by_name(str(space))

    def namespace(self, space: Space, is_by_value: bool = False) -> dict[str, Any]:
        return globals_of(self.module(space, is_by_value or space in self.modules))

    def assign(self, settings: list[Setting]) -> None:
        for space, name, value in settings:
            if space is not None:
                self.namespace(space, True)[name] = value


@functools.cache
def _size_thread_pools(count: int) -> None:
    """Those that a worker has loaded, and those it will load. They start at one thread."""
    if count != 1:
        os.environ.update(dict.fromkeys(THREAD_VARIABLES, str(count)))
        ThreadpoolController().limit(limits=count)
