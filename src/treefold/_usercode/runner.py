"""The worker's side: loads a job, and computes spans and merges as the caller's own process would."""

import functools
import pickle
import time
import types
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from treefold._core.tree import Span, children
from treefold._errors import JobError
from treefold._usercode import classes, importer
from treefold._usercode.failure import add_note, note_place
from treefold._usercode.floats import reset_float_state
from treefold._usercode.fold import Folder
from treefold._usercode.inputs import Inputs
from treefold._usercode.job_code import load_code
from treefold._usercode.manifest import Manifest
from treefold._usercode.mapping import Extent, read_extents
from treefold._usercode.overlay import Overlay
from treefold._usercode.pages import copy_memory, split_page
from treefold._usercode.pickling import Loader
from treefold._usercode.process_state import arithmetic_can_raise
from treefold._usercode.purity import Auditor
from treefold._usercode.reach import is_importable
from treefold._usercode.sources import is_user_module
from treefold._usercode.threads import set_worker_threads
from treefold._values.encoding import Encoded, decode, encode
from treefold._values.joined import join_lists

_T = TypeVar("_T")


class Runner:
    def __init__(self, inputs: list[list[Extent]]) -> None:
        """`inputs` says where each of the job's buffers is."""
        self._inputs = Inputs(inputs[1:])
        self._manifest: Manifest = pickle.loads(read_extents(inputs[0]))
        self._inputs.read_only &= self._manifest.tolerates_read_only
        self._job: _LoadedJob | None = None
        try:
            self._run(lambda job: None)
        except BaseException:
            self._inputs.release()
            raise

    def fold(self, start: int, stop: int, page: memoryview | None) -> Encoded:
        """The value of a span. `page` holds its items, unless the job has no pages."""
        return self._run(lambda job: job.fold(start, stop, page))

    def merge(self, left: memoryview, right: memoryview, span: Span) -> Encoded:
        """`op` of the encoded partials of the span's children, which it may overwrite."""
        return self._loaded().merge(left, right, span)

    def _run(self, action: Callable[["_LoadedJob"], _T]) -> _T:
        if self._inputs.read_only:
            try:
                return action(self._loaded())
            except JobError:
                raise
            except Exception:
                # Perhaps it needs writable arrays, as Cython does. If it then really writes, that is found and named.
                self._inputs.make_writable()
                self._unload()
        return action(self._loaded())

    def _loaded(self) -> "_LoadedJob":
        if self._job is None:
            try:
                self._job = _LoadedJob(self._manifest, self._inputs)
            except BaseException as error:
                note_place(error, "loading fn, op and the modules that they use")
                raise
        return self._job

    def _unload(self) -> None:
        if self._job:
            self._job.unload()
            self._job = None

    def close(self) -> bool:
        """Unload the job. False if user code has kept a reference to one of its inputs."""
        self._unload()
        return self._inputs.release()


class _LoadedJob:
    def __init__(self, manifest: Manifest, inputs: Inputs) -> None:
        self._inputs = inputs
        self._page_items = manifest.page_items
        self._inline_items = manifest.inline_items
        self._page: Sequence[Any] = ()
        self._unused = range(0)
        """The items of `_page` that `fn` has not seen, and so cannot have changed."""

        set_worker_threads(manifest.threads)
        files = manifest.module_files
        importer.install(files if isinstance(files, bytes) else bytes(inputs.view(files)))
        self._overlay = Overlay(manifest.variables, manifest.search_path)
        self._overlay.apply()
        try:
            self._load_code(manifest)
            self._auditor = Auditor(self._roots)
        except BaseException:
            self._overlay.withdraw()
            raise

    def _load_code(self, manifest: Manifest) -> None:
        self._overlay.add_state({"folder": manifest.folder})
        loader = Loader(manifest.code, map(self._inputs.view, manifest.code_buffers), self._inputs.as_bytes, {})
        code = load_code(loader)
        if manifest.code_buffers:
            memo: dict[int, Any] = loader.memo.copy()
            loaded = (obj for obj in memo.values() if type(obj) is types.FunctionType)
            self._inputs.functions.update(function for function in loaded if not is_importable(function))
        # Every import has run by now, and has seen the other modules as the caller's import did.
        for setting in code.settings:
            self._overlay.add_setting(setting)
        for token, kind in code.classes.items():
            classes.adopt_class(token, kind)
            self._overlay.add_class(kind)
        self._overlay.add_state(code.state)
        self._overlay.use_caches(code.caches)
        self._classes = code.classes  # pages and partials name them, so they must stay alive
        self._captured = code.captured_in_items
        self._folder = Folder(code.fn, code.op, manifest.initial_types)
        # Adding outside a worker would hide the exception that the caller has asked for.
        self._op_name = None if arithmetic_can_raise(code.state) else self._folder.op_name

    def fold(self, start: int, stop: int, page: memoryview | None) -> Encoded:
        self._overlay.apply()
        began = time.perf_counter()
        try:
            value = self._folder.fold(self._unused_items(start, stop, page), start)
        except Exception as error:
            self._inputs.check(self._roots)  # such a write may be the real cause
            for label, reason in self._overlay.left_behind.items():
                add_note(error, f"`{label}` was as its module's import makes it, not as the caller has it: {reason}")
            raise
        repeater = functools.partial(self._repeater, start, stop, page)
        seconds = time.perf_counter() - began
        self._inputs.check(self._roots, value, repeater)
        self._auditor.audit(value, seconds, repeater, is_first=start == 0)
        return encode(value, self._op_name)

    def merge(self, left: memoryview, right: memoryview, span: Span) -> Encoded:
        if joined := join_lists(self._folder.op_name, left, right):
            return joined
        self._overlay.apply()
        reset_float_state()
        stack = [decode(left), decode(right)]
        self._folder.merge_last_two(stack, (span[0], *children(span)[1]))
        if self._folder.op_name is None:
            self._inputs.check(self._roots)
        return encode(stack.pop(), self._op_name)

    def unload(self) -> None:
        self._overlay.remove()
        importer.note_unshipped(is_user_module)
        vars(self).clear()  # the auditor refers back to this object

    def _roots(self) -> list[tuple[str, Any]]:
        return [("fn", self._folder.fn), ("op", self._folder.op), *self._overlay.current_values()]

    def _unused_items(self, start: int, stop: int, page: memoryview | None) -> Sequence[Any]:
        if isinstance(self._inline_items, range):
            return self._inline_items[start:stop]
        first = self._page_start(start)
        if start not in self._unused:
            self._page = ()
            self._page = self._load(page, start)
        items, self._unused = self._page[start - first : stop - first], range(stop, first + len(self._page))
        if not self._unused:
            self._page = ()
        return items

    def _repeater(self, start: int, stop: int, page: memoryview | None, with_neighbour: bool) -> Callable[[], Any]:
        kept = page and copy_memory(page)
        first = self._page_start(start)

        def repeat() -> Any:
            items, at = self._load(kept, start), start - first
            if with_neighbour and stop - start == 1 and len(items) > 1:
                neighbour = at - 1 if at else 1
                self._folder.fold(items[neighbour : neighbour + 1], first + neighbour)
            return self._folder.fold(items[at : stop - first], start)

        return repeat

    def _page_start(self, index: int) -> int:
        return index - index % self._page_items if self._page_items else 0

    def _load(self, page: memoryview | None, index: int) -> Sequence[Any]:
        if isinstance(self._inline_items, range):
            return self._inline_items
        try:
            data = memoryview(self._inline_items) if self._inline_items else page
            assert data is not None
            return Loader(*split_page(data, self._inputs.view), self._inputs.as_bytes, self._captured).load()  # type: ignore[no-any-return]
        except BaseException as error:
            note_place(error, f"loading item {index} or one near it")
            raise
