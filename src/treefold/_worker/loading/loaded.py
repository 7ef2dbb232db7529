"""One copy of a job's state in a worker, as the caller had it. Its public methods without a caller are for pickles."""

import contextlib
import contextvars
import functools
import os
import pickle
import sys
import types
import warnings
from collections import ChainMap
from collections.abc import Callable, Sequence
from typing import Any, ClassVar

import numpy as np
from threadpoolctl import ThreadpoolController

from treefold._core import ranges
from treefold._core.tree import Span
from treefold._errors import EnvironmentMismatch, NotSerializable
from treefold._libraries import table as libraries
from treefold._libraries.row import OpenFile
from treefold._ops.bad_items import MAY_BE_THE_NODES, BadItems
from treefold._ops.fold import Folder
from treefold._ops.initial import NO_INITIAL
from treefold._pack.arrays import buffers_at
from treefold._pack.contents import Containers, Contents
from treefold._pack.held_items import items_at
from treefold._pack.identity import Originals, Space, globals_of
from treefold._pack.keys import KeyCheck
from treefold._pack.left_behind import Unavailable
from treefold._pack.manifest import Manifest
from treefold._pack.packet import Packet, Page, Payload, copy_memory, from_message
from treefold._pack.pickling import Loader, complete_classes
from treefold._pack.reach import Setting, label
from treefold._pack.settings import (
    LIBRARIES,
    apply_settings,
    digests_of_variables,
    swap_variables,
    with_absences,
)
from treefold._pack.tables import KeptTables
from treefold._pack.variables import Variables, leaves
from treefold._python.notes import note_place
from treefold._system.machine import THREAD_VARIABLES
from treefold._values.arrays import Array
from treefold._worker import devices
from treefold._worker.checks.builds import BuildCheck
from treefold._worker.checks.fills import InputNames
from treefold._worker.checks.looks import Looks
from treefold._worker.checks.page_overlaps import shared_among
from treefold._worker.checks.page_writes import PageWrites
from treefold._worker.checks.shared_parts import SharedPartsWatch, own_to_watch
from treefold._worker.loading.caches import KeptCaches, State
from treefold._worker.loading.environ import reads
from treefold._worker.loading.handles import Handles
from treefold._worker.loading.importer import finder
from treefold._worker.loading.inputs import FileRange, Inputs
from treefold._worker.loading.namespaces import ABSENT, Namespaces, is_in_an_import
from treefold._worker.loading.reducers import Reducers
from treefold._worker.loading.repeated_calls import RepeatedCalls

Ask = Callable[..., tuple[Any, list[memoryview]]]
"""Puts a question to the driver. See `Answers`."""

SHARED = "that the items share"
SHARED_MEMORY = f"memory {SHARED}"
_FORKED = "No code names it, and only the worker can fetch it, so use it once before the fork."

kept_caches, _kept_tables = KeptCaches(), KeptTables()


class LoadedJob(Originals):
    _in_force: ClassVar[Manifest | None] = None
    """The job whose settings the process has."""
    _undo_variables: ClassVar[dict[str, str | None]] = {}

    def __init__(
        self, manifest: Manifest, variables: bytes, buffers: list[list[FileRange]], ask: Ask, builds: BuildCheck
    ) -> None:
        super().__init__()
        self.manifest, self.inputs, self._ask = manifest, Inputs(buffers), ask
        self.on_new_variables: Callable[[Variables], None] = lambda variables: None
        self.namespaces = Namespaces(self._fetch_global, lambda variables: self.on_new_variables(variables))
        self.assign, self.function = self.namespaces.assign, self.namespaces.function
        self.keep_only, self.put_module = self.namespaces.keep_only, self.namespaces.put_module
        self._reducers = Reducers()
        self.add_reducer = self._reducers.add
        self.cells: list[types.CellType] = []
        self.files: list[Array] = []
        """The memory that is a file's in the caller."""
        self.digests_of_files: list[bytes] = []
        """As that memory came, before `setup` could write to it."""
        self.page_files: list[Array] = []
        self.page_overlaps: list[Array] = []
        self.refusals: list[str] = []
        self.repeated = RepeatedCalls(manifest.settings, lambda: [each for _, each in self.variables()])
        self.add_entries = self.repeated.add
        self.context_tokens: list[contextvars.Token[Any]] = []
        self.tables: list[tuple[bytes, Contents]] = []
        environment, secret_settings = pickle.loads(variables) if variables else ({}, {})
        manifest.settings.update(secret_settings)
        self.environment = with_absences(environment)
        self._settled, self._other_variables = set(self.environment), set[str]()
        self._builds = builds
        self._handles = Handles(EnvironmentMismatch if manifest.verified else NotSerializable)
        self._regions: list[memoryview] = []
        self.input_names = InputNames(self._regions)
        self._state = State()
        self._parts, self.roots = 0, dict[str, Any]()
        self._own_ids = 0, set[int]()
        self._asked: set[object] = set()
        self._imports_copies: dict[tuple[Space, str], Any] = {}
        self._bundles: set[int] = set()
        self._pid, self._names = os.getpid(), dict[Space, list[str]]()
        self._page: Sequence[Any] = ()
        self._page_writes: PageWrites | None = None
        self._page_originals: dict[int, Any] = {}
        self._page_recurring: dict[int, Any] = {}
        self._unused: ranges.Ranges = []
        """The items of `_page` that `fn` has not seen, and so cannot have changed."""

    def start(self, position: memoryview, looks: Looks, *, check_op: bool) -> None:
        manifest = self.manifest
        try:
            size_thread_pools(manifest.threads)
            finder.callers_folders.add_to_search_path(manifest.search_path)
            finder.add(bytes(self._payload(manifest.files, self.inputs.read)))
            self._builds.check()
            with self.namespaces.loading():
                self.enter(with_warnings=False)
                modules = len(sys.modules)
                parts = [self._load_part(each, self.inputs.read, self.inputs.view) for each in manifest.parts]
                self.roots = {name: value for part in parts for name, value in part.items()}
            self._note_state()
            # An import of the user's may have changed a setting that the caller changed again afterwards.
            apply_settings(manifest.settings, LIBRARIES if len(sys.modules) != modules else ["warnings"])
            np.seterrcall(self.roots["error_callback"])
        except BaseException as error:
            note_place(error, "loading fn, op and the modules that they use")
            raise
        fn, op, initial = devices.watching(self.roots["fn"]), self.roots["op"], self.roots.get("initial", NO_INITIAL)
        retried = (*MAY_BE_THE_NODES, *self.roots.get("retry_on", ()))
        self.bad_items = BadItems(self.roots["on_error"], retried) if "on_error" in self.roots else None
        self.repeated.has_stand_ins = bool(self.bad_items)
        self.folder = Folder(fn, op, initial, check_op, self.bad_items, position)
        self.ownership = self.folder.ownership
        self.ownership.check_keys, self.ownership.object_of = KeyCheck(self.token_of, self.send), self.object_of
        self.keys_may_differ = lambda: not manifest.check_fn
        known = [*self.roots["items"], *self.roots.get("captured", ())]
        self._primed = known + items_at(self.roots.get("held_items", []), known)
        """What pages refer to. It is found before `setup` or `fn` can change a container."""
        try:
            if self.roots["setup"]:
                with looks.checking():
                    self.roots["setup"]()
        except BaseException as error:
            note_place(error, "setup")
            raise

    @property
    def is_starting(self) -> bool:
        """Later parts may load in any of `fn`'s threads."""
        return not self.roots

    @property
    def has_lost_its_setup(self) -> bool:
        return bool(self.roots["setup"]) and LoadedJob._in_force is not self.manifest

    def enter(self, *, with_warnings: bool = True) -> None:
        self.namespaces.enter()
        self._reducers.enter()
        RepeatedCalls.current = self.repeated
        finder.settings, finder.variables, finder.fetch = self.manifest.settings, self.environment, self._fetch_file
        finder.before_fork = self._before_fork
        reads.fetch, reads.settled, reads.callers = self._fetch_variable, self._settled, self.environment
        if LoadedJob._in_force is not self.manifest:
            libraries.forget()
            swap_variables(LoadedJob._undo_variables)
            LoadedJob._in_force, LoadedJob._undo_variables = self.manifest, swap_variables(self.environment)
            apply_settings(self.manifest.settings, [name for name in LIBRARIES if with_warnings or name != "warnings"])
            if with_warnings:
                np.seterrcall(self.roots["error_callback"])
        reads.fetch_those_set_by_imports()
        if not with_warnings:
            warnings.simplefilter("ignore")  # The caller's imports have shown theirs.

    @classmethod
    def undo_variables_of(cls, manifest: Manifest) -> None:
        """They may be secrets."""
        if cls._in_force is manifest:
            swap_variables(cls._undo_variables)
            cls._in_force, cls._undo_variables, reads.callers = None, {}, {}

    def close(self) -> tuple[Inputs, list[Any]]:
        """Its inputs, and the cells and namespaces through which a function that something has kept could hold them."""
        # Its classes must still have their members.
        kept_caches.give_back(self._state, self.leaves() if self.roots else ())
        self.namespaces.leave()
        self._reducers.leave()
        self.repeated.close()
        self._handles.close()
        for token in self.context_tokens:
            with contextlib.suppress(ValueError):  # It was set in another thread's context.
                token.var.reset(token)
        finder.fetch, finder.before_fork = lambda name: None, lambda: None
        reads.fetch = lambda name: None
        _kept_tables.give_back(self.tables)
        left = self.inputs, [*self.cells, *self.spaces.values()]
        vars(self.namespaces).clear()
        vars(self).clear()  # These refer to each other.
        return left

    def fold(self, span: Span, page: memoryview | None) -> Any:
        return self.with_items(span, page, lambda items: self.folder.fold(items, span[0]))

    def with_items(self, span: Span, page: memoryview | None, fold: Callable[[Sequence[Any]], Any]) -> Any:
        """With no page, one that is needed is fetched."""
        self.enter()
        self.folder.ownership.loans.clear()
        items, watched = self._unused_items(*span, page), self._page_recurring
        self._page_recurring = watched if self._unused else {}
        is_watched = self.manifest.check_fn and isinstance(items, list | tuple)
        containers = Containers(items if is_watched else (), self._left_out())
        contents, shared = Contents(containers), SharedPartsWatch(containers, watched)
        try:
            self._handles.check(has_setup=bool(self.roots["setup"]))
            value = fold(items)
            self._handles.check(has_setup=bool(self.roots["setup"]))
            if changed := contents.changes() + shared.changes():
                self._ask("changed", span, changed)
            if page and self._page_writes and (places := self._page_writes.new(page)):
                self._ask("wrote", span[0] // self.manifest.page_items, places)
            return value
        finally:
            if self.refusals and not isinstance(sys.exception(), NotSerializable):
                raise NotSerializable(self.refusals[0])
            self.repeated.check()

    def variables(self) -> Variables:
        yield from ((name, self.roots[name]) for name in ("fn", "op", "on_error") if name in self.roots)
        yield from ((f"a {type(each).__name__} {SHARED}", each) for each in self.roots["items"])
        yield from [(SHARED_MEMORY, self.roots["shared"])] if "shared" in self.roots else ()
        yield from self.namespaces.variables()

    def leaves(self) -> Variables:
        """The variables, with the user's functions and plain objects taken apart."""
        return (leaf for name, value in self.variables() for leaf in leaves(name, value, ()))

    def _left_out(self) -> set[int]:
        """The ids of what came with `fn`, which the check of `fn` covers."""
        if self._own_ids[0] != self._parts:
            self._own_ids = self._parts, {*map(id, self.objects.values()), *map(id, self.roots["items"])}
        return self._own_ids[1]

    def _unused_items(self, start: int, stop: int, page: memoryview | None) -> Sequence[Any]:
        inline, per_page = self.manifest.inline_items, self.manifest.page_items
        if isinstance(inline, range):
            self.local = {}
            return inline[start:stop]
        first = start - start % per_page if per_page else 0
        if not ranges.contains(self._unused, (start, stop)):
            self._page_writes = None
            self._page, self._page_originals, self.page_files, self.page_overlaps = (), {}, [], []
            try:
                at_hand = inline or page
                self._load_page(
                    *(from_message(memoryview(at_hand)) if at_hand else self._ask("page", start // per_page))
                )
            except BaseException as error:
                note_place(error, f"loading item {start} or one near it")
                raise
            self._unused = [(first, first + len(self._page))]
        items, self.local = self._page[start - first : stop - first], self._page_originals
        self._unused = ranges.subtract(self._unused, [(start, stop)])
        if not self._unused:
            self._page, self._page_originals = (), {}
        return items

    def _load_page(self, page: Page, beside: list[memoryview]) -> None:
        packet = page.packet
        self._load_later_parts(page.parts)
        self.local, cells = {}, len(self.cells)
        primed = self._primed
        loader, regions = self._loader(packet, beside.__getitem__, beside.__getitem__, primed)
        self._page = loader.load()
        originals, recurring = loader.load()
        self._page_originals = {page.renamed.get(key, key): each for key, each in originals.items()}
        self._page_recurring = own_to_watch(recurring, regions)
        del self.cells[cells:]
        self._page_writes = PageWrites(page, regions) if page.homes and self.manifest.check_fn else None
        self.page_files, self.page_overlaps = (_arrays_at(each, regions) for each in (packet.files, packet.overlapping))
        if self.page_overlaps and self.manifest.check_fn:
            self.page_overlaps = shared_among(self._page, self.page_overlaps, primed)

    def _load_part(self, packet: Packet, read: Callable[[int], memoryview], view: Callable[[int], memoryview]) -> Any:
        loader, regions = self._loader(packet, read, view, ())
        settings: list[Setting] = []
        with self.namespaces.loading():
            roots = loader.load()
            while type(entry := loader.load()) is list:
                settings += entry
            self.objects |= entry
            self._regions += regions
            self.input_names.add(loader.memo.copy().values())
            self._parts += 1
            self.assign(settings)
        self.files += (files := _arrays_at(packet.files, regions))
        self.digests_of_files += map(self.inputs.digest, files)
        return roots

    def _note_state(self) -> None:
        if self._state.kernels and self.roots:
            self._state.note_bindings(self.leaves())

    def _loader(
        self,
        packet: Packet,
        read: Callable[[int], memoryview],
        view: Callable[[int], memoryview],
        primed: Sequence[Any],
    ) -> tuple[Loader, list[memoryview]]:
        regions = [self._payload(each, view) for each in packet.regions]
        buffers = buffers_at(
            packet.places, lambda number: regions[number] if number >= 0 else self._regions[-1 - number]
        )
        frames = [each if isinstance(each, bytes) else read(each) for each in packet.frames]
        return Loader(frames, buffers, self, ChainMap(self.local, self.objects), primed), regions

    def _payload(self, payload: Payload, beside: Callable[[int], memoryview]) -> memoryview:
        return beside(payload) if isinstance(payload, int) else copy_memory(payload)

    # What only the driver has

    def _before_fork(self) -> None:
        """A child cannot ask. So it gets what `globals()` would fetch, and the names of the globals that it lacks."""
        if not self.namespaces.is_loading:
            for space in list(self.namespaces.listed):
                self._fetch_global(space, None)
            self._names = self._ask_once("names") or self._names
            digests = tuple(digests_of_variables().items())
            self._other_variables = self._ask_once("other_variables", digests) or self._other_variables

    def _fetch_variable(self, name: str) -> None:
        if os.getpid() != self._pid and name in self._other_variables:
            raise NotSerializable(f"a forked child read ${name}. {_FORKED}")
        if answer := self._ask_once("variable", name):
            self._add_variables({name: answer[0]})

    def _add_variables(self, variables: dict[str, str | None]) -> None:
        new = {name: value for name, value in variables.items() if name not in self._settled}
        self.environment |= new
        self._settled |= new.keys()
        LoadedJob._undo_variables = swap_variables(new) | LoadedJob._undo_variables

    def _fetch_file(self, module: str) -> None:
        if os.getpid() != self._pid and module in self._names:
            raise NotSerializable(f"a forked child used `{module}`. {_FORKED}")
        self._add_bundles(self._ask_once("file", module) or [])

    def _add_bundles(self, numbers: list[int]) -> None:
        add_bundles([each for each in numbers if each not in self._bundles], self._ask)
        self._bundles.update(numbers)

    def _fetch_global(self, space: Space, name: str | None) -> Any:
        """It goes into its namespace. Only an import that cannot wait for that is given a copy of its own."""
        for each in self._names.get(space, ()) if os.getpid() != self._pid else ():
            if name in (None, each) and each not in self.namespace(space):
                raise NotSerializable(f"a forked child used `{label(space, each)}`. {_FORKED}")
        parts, names = self._ask_once("globals", space, name) or (0, [])
        while name and is_in_an_import() and self._parts < parts:
            # Parts load in one order, and one that another worker has asked for may need the half-imported module.
            if name in self.namespace(space):
                return ABSENT
            for value in self._ask("copy_for_an_import", space, name, self._parts)[0]:
                self._asked.discard(("globals", space, name))
                return self._imports_copies.setdefault((space, name), value)
            try:
                self._load_later_parts(self._parts + 1)
            except AttributeError as error:
                raise NotSerializable(
                    f"a module that fn loads by name looks up `{label(space, name)}` at its top level, and that cannot "
                    "arrive before the module is whole. Name the module in an import statement."
                ) from error
        self._load_later_parts(parts)
        held = self.namespace(space) if len(names) > 1 else {}
        for each in filter(held.__contains__, names):  # This puts them into the caller's order.
            held[each] = held.pop(each)
        return ABSENT

    def _ask_once(self, *question: Any) -> Any:
        if question not in self._asked:
            with contextlib.suppress(LookupError):  # No task is running.
                answer = self._ask(*question)[0]
                self._asked.add(question)
                return answer
        return None

    def _load_later_parts(self, count: int) -> None:
        while self._parts < count:
            (packet, bundles, variables, builds), beside = self._ask("part", self._parts)
            self._add_bundles(bundles)
            self._add_variables(variables)
            self._builds.add_named(builds)
            known = {name for name, _ in self.namespaces.variables()}
            self._load_part(packet, beside.__getitem__, beside.__getitem__)
            self._note_state()
            self.on_new_variables([each for each in self.namespaces.variables() if each[0] not in known])

    # What pickles ask for

    def original(self, token: int) -> Any:
        if token not in self.objects:
            self._load_later_parts(self._ask("parts", token)[0])
        return self.objects[token]

    def ask(self, *question: Any) -> tuple[Any, list[memoryview]]:
        return self._ask(*question)

    def module(self, space: Space) -> types.ModuleType:
        if isinstance(space, int):
            self.spaces[space] = globals_of(self.namespaces.module(space))
        return self.namespaces.module(space)

    def namespace(self, space: Space) -> dict[str, Any]:
        return globals_of(self.module(space))

    def set_members(self, kind: type, members: dict[str, Any]) -> None:
        if not self.namespaces.is_loading:
            return super().set_members(kind, members)
        complete_classes.add(kind)
        return self.assign([(kind, name, value) for name, value in members.items()])

    def cache(self, _: None, token: str, stamp: str, build: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        return kept_caches.take(token, stamp, lambda: build(*arguments), self._state)

    def table(self, name: bytes, data: memoryview) -> list[Any]:
        self.tables.append((name, table := _kept_tables.take(len(self.tables), name, data)))
        self.input_names.give(table.containers[0], name)
        return table.containers

    def reopened(self, kind: Any, *fields: Any) -> Any:
        return (self._handles.open if kind is OpenFile else self._handles.load)(kind(*fields))

    def unavailable(self, message: str) -> Unavailable:
        return Unavailable(message, self.refusals)


def add_bundles(numbers: list[int], ask: Ask) -> None:
    for number in numbers:
        finder.add(ask("bundle", number)[0])


def _arrays_at(places: list[Any], regions: list[memoryview]) -> list[Array]:
    return [np.asarray(each) for each in buffers_at(places, regions.__getitem__)]


@functools.cache
def size_thread_pools(count: int) -> None:
    """Those that a worker has loaded, and those it will load. They start at one thread."""
    if count != 1:
        os.environ.update(dict.fromkeys(THREAD_VARIABLES, str(count)))
        ThreadpoolController().limit(limits=count)
