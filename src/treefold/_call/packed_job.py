"""The driver's side: turns a call's arguments into bytes, and the root's bytes into the result."""

import functools
import os
import pickle
import reprlib
import sys
import time
import warnings
from collections import ChainMap
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NoReturn

import numpy as np

from treefold._call.answers import Answers, LateGlobals
from treefold._call.common import shared_objects
from treefold._call.copies import InputCopies, cut_into_blocks
from treefold._call.findings import SharedContainers, holds_a_generator
from treefold._call.globals_at_submit import GlobalsAtSubmit
from treefold._call.instructions import LateInstructions
from treefold._call.iterators import as_sequence
from treefold._call.last_step import LastStep
from treefold._call.pages import ItemPages
from treefold._call.rollback import rolling_back
from treefold._call.sections import merge_sections
from treefold._core.job.records import Verdict
from treefold._core.tree import Span
from treefold._errors import JobError, JobTimeout, WorkerCrashed
from treefold._libraries.arithmetic import dispatch, for_a_job, processor
from treefold._ops import joins
from treefold._ops.bad_items import BadItems, warning_for
from treefold._ops.fold import Folder
from treefold._ops.initial import NO_INITIAL, sketch_of
from treefold._ops.plan import OpPlan
from treefold._ops.serial import check_arguments
from treefold._ops.thread_pools import in_one_thread
from treefold._ops.trial import LARGEST_TRIAL_BYTES
from treefold._options import CallOptions
from treefold._pack.buffers import Buffer
from treefold._pack.code import Shipment
from treefold._pack.exceptions import call_here, rebuild
from treefold._pack.fills import FirstFills, most_told_by_each
from treefold._pack.identity import Originals
from treefold._pack.ignored_files import IgnoredFiles
from treefold._pack.manifest import Imports, Manifest
from treefold._pack.mapped_files import MappedFiles
from treefold._pack.modules import catalogue
from treefold._pack.moment import InThread, Moment
from treefold._pack.packages import Builds, by_distribution, core_builds, is_library_module, search_path
from treefold._pack.packet import Packet, copy_memory, payload_for, to_message
from treefold._pack.patches import patches_in_reach
from treefold._pack.reach import Owner
from treefold._pack.settings import (
    apply_in_thread,
    capture_settings,
    capture_variables,
    current_folder,
    inherited_variables,
    take_secrets,
)
from treefold._pack.snapshot import freeze
from treefold._pack.variables import leaves
from treefold._pack.working_folder import standpoint
from treefold._python.frames import callers
from treefold._python.notes import show_item
from treefold._system.gpus import GPU
from treefold._system.waiting import Readers
from treefold._values.arrays import copying_arrays
from treefold._values.compare import digest
from treefold._values.float_state import default_float_state
from treefold._values.ownership import Ownership

_LARGEST_UNTRIED_INITIAL_BYTES = 4096


class PackedJob:
    def __init__(
        self,
        fn: Callable[[Any], Any],
        op: Callable[[Any, Any], Any],
        items: Iterable[Any],
        options: CallOptions,
        *,
        is_submitted: bool,
        workers: int,
        memory: int = sys.maxsize,
        stamps_on_nodes: Callable[[bytes], set[str]] = lambda path: set(),
        deadline: float | None = None,
        in_callers_thread: InThread | None = None,
        late: LateGlobals | None = None,
    ) -> None:
        """`workers` and the largest node's `memory` shape the pages. A submitted job's caller may edit the inputs."""
        self.is_submitted, self._needs_copies = is_submitted, is_submitted or options["verify"] > 0
        initial, scratch, setup = options["initial"], options["scratch"], options["setup"]
        self._on_error = options["on_error"]
        check_arguments(fn, op, setup, self._on_error)
        self._source = items
        self.deadline, self.readers = deadline, Readers()
        """Any thread but the caller's is among these while it uses the inputs."""
        self._warnings: list[str] = []
        self._shared: SharedContainers | None = None
        self.notes: set[bytes] = set()
        """What nodes have told of their workers."""
        self.first_fills = FirstFills()
        self._bad_items: dict[int, str] = {}
        self.verdicts = ChainMap[int, Verdict]()
        """Each of the call's jobs adds its own."""
        self.items = items = as_sequence(items, {"fn": fn, "op": op, "on_error": self._on_error}, deadline)
        self.count = len(items)
        self.moment = Moment(in_callers_thread)
        """Other threads pickle and unpickle inside this."""
        self._fn, self._op, self._initial = fn, op, initial
        self._initials_ownership: Ownership | None = None
        self._frozen_op: Callable[[], Any] = lambda: op

        shipment, common = Shipment(), shared_objects(items)
        self._mapped_files = MappedFiles(stamps_on_nodes, memory, is_submitted)
        shipment.reach.locate = self._mapped_files.locate
        roots: dict[str, Any] = {"fn": fn, "op": op, "setup": setup, "items": common, "error_callback": np.geterrcall()}
        roots["scratch"] = self._scratch = [] if isinstance(scratch, bool) else list(scratch)
        if self._on_error is not None:
            roots["on_error"] = self._on_error
        if options["retry_on"]:
            roots["retry_on"] = options["retry_on"]
        is_tried = options["check_op"] and not OpPlan(op).listed
        most_bytes = LARGEST_TRIAL_BYTES if is_tried else _LARGEST_UNTRIED_INITIAL_BYTES
        sketch = sketch_of(initial, most_bytes, is_tried=is_tried, is_joined=OpPlan(op).gathering == "in order")
        if initial is not NO_INITIAL and not shipment.failure(sketch):
            roots["initial"] = sketch
        if not isinstance(items, range | np.ndarray):
            roots["captured"] = []
        self.imported = (late or LateGlobals()).packages
        late = late if late and not self._needs_copies else LateGlobals()
        parts, named = [shipment.add(roots)], {*shipment.reach.modules}
        parts += late.send_ahead(shipment, memory)
        of_earlier_calls = shipment.reach.modules - named
        self._pages = ItemPages(items, shipment, common, workers, memory, self._needs_copies)
        parts += self._pages.parts
        self._common = common
        self._expected: dict[int, tuple[str, str]] = {}
        verify = min(options["verify"], self.count)

        threads = options["threads_per_worker"]
        setups_name = getattr(setup, "__qualname__", setup is not None)  # Nothing undoes what it has set.
        self.environment = f"{threads}:{catalogue.edits()}:{setups_name}".encode()
        """Workers that ran a job of this driver with another value cannot run this one."""
        self._variables = inherited_variables() | capture_variables(shipment.reach.strings)
        secret_settings = take_secrets(settings := capture_settings())
        self.variables = pickle.dumps((self._variables, secret_settings))
        """They may be secrets, so they travel with the job's admission, and not among the inputs that nodes cache."""
        beside: list[Buffer] = []
        files = catalogue.bundle(shipment.reach.modules)
        self._shipment, self._answers = shipment, Answers(shipment, len(parts), late, files)
        builds = self._callers_builds()
        manifest = Manifest(
            threads=threads,
            files=payload_for(files, beside),
            search_path=search_path(),
            settings=settings,
            standpoint=standpoint(),
            parts=[Packet.of(*part, beside) for part in parts],
            inline_items=self._pages.inline,
            builds=core_builds() | builds,
            page_items=self._pages.page_items,
            item_count=self.count,
            check_op=options["check_op"],
            check_fn=scratch is not True,
            most_fills_told=most_told_by_each(workers),
            verified=sorted({k * (self.count - 1) // max(verify - 1, 1) for k in range(verify)}),
            patches=patches_in_reach(shipment.reach, builds),
            ignored_files=IgnoredFiles.of(options["ignore_files"]),
        )
        self._manifest, self._loaded_modules = manifest, set(shipment.reach.loaded_modules)
        self.buffers = [memoryview(pickle.dumps(manifest)), *beside]
        """The broadcast inputs, until `detach`."""
        settings |= secret_settings
        self.buffer_sizes, self.blocks = [len(buffer) for buffer in self.buffers], cut_into_blocks(self.buffers)
        self.digests = b""
        """Those of the blocks, if they are known already."""
        self.page_items = self._pages.page_items
        """How many items a page holds, or 0 if the items are part of `buffers[0]`."""
        self.largest_page_bytes = self._pages.largest_bytes
        pickled_bytes = shipment.table_bytes + sum(len(each) for part in parts for each in part.frames)
        self.private_bytes = 2 * len(self.buffers[0]) + len(files) + pickled_bytes
        """About how much each worker allocates to load the job."""
        self.folder = os.fsencode(current_folder() or "/")
        """The caller's working folder. Nodes that lack it sit out if another has it."""
        foreseen = self.requirements
        if options["checkpoint"] is not None:  # A later run may resume the earlier calls, and so learn nothing of them.
            foreseen = by_distribution(self._answers.calls_builds.callers(shipment.reach.modules - of_earlier_calls))
        self.libraries = frozenset([*foreseen, *[GPU] * bool(options["gpus_per_worker"])])
        """Those that its nodes' kind covers."""
        self.instructions = LateInstructions(self.libraries)
        self.processor = for_a_job(processor(), dispatch(), self.libraries)
        """Nodes that have it go before others."""

    @property
    def requirements(self) -> dict[str, str]:
        """The builds that a node must have. What is pickled or imported during the job can add to them."""
        with self._answers.lock:
            return by_distribution(self._callers_builds())

    def _callers_builds(self) -> Builds:
        return self._answers.calls_builds.callers([*self._shipment.reach.modules, *self.imported.copy()])

    def detach(self, copies: InputCopies) -> None:
        """Copy what could change while the job runs, and map the items to verify. Call it once the job fits."""
        if not self._needs_copies:
            return
        self._pages.detach(copies)
        kept, self.digests = copies.keep(self.blocks)
        self.buffers, self.blocks = [], [*kept]
        at_submit = self._answers.at_submit = GlobalsAtSubmit(self._shipment.reach, self._scratch, self._named_by_op)
        self._shipment.reach.read = at_submit.read
        self._frozen_op = freeze(self._op, copies.keep_array)
        if self._initial is not NO_INITIAL:
            self._initials_ownership = Ownership(self._op)
            self._initial = self._initials_ownership.copy(self._initial)
        if self._manifest.verified:
            self._map_here()

    def _named_by_op(self) -> set[tuple[Owner, str]]:
        """And by the job's classes, whose methods `op` may call."""
        inner = Shipment(self._shipment.left_behind, is_stamp=True)
        inner.add({"op": self._op, "classes": [*self._shipment.reach.classes]}, lenient=True)
        return set(inner.reach.sent)

    def _map_here(self) -> None:
        def expect(index: int, value: Any) -> None:
            """It sees the value as a worker does, before shared parts are copied."""
            self._expected[index] = digest(value), reprlib.repr(value)

        def map_all() -> None:
            bad_items = BadItems(self._on_error) if self._on_error is not None else None
            for index in self._manifest.verified:
                if self.deadline is not None and time.monotonic() > self.deadline:
                    raise JobTimeout("the job timed out before it began, while the caller mapped items for verify=")
                folder = Folder(self._fn, self._op, self._initial, bad_items=bad_items)
                observers = {index: functools.partial(expect, index)}
                call_here(folder.fold, [Ownership().copy(self.items[index])], index, observers)

        roots = [self._fn, self._op, self._on_error, *self._common]
        with default_float_state(), rolling_back(self._shipment.reach, roots, self._scratch):
            in_one_thread(map_all)

    def release(self) -> None:
        """Drop every reference to the inputs, once nothing uses this any more."""
        if vars(self):
            self.blocks.clear()
            self.buffers.clear()
            vars(self).clear()

    def page(self, number: int) -> list[memoryview]:
        return self._pages.page(number, self._answers.lock, self._answers.send_news)

    def answer(self, question: bytes) -> list[memoryview]:
        match pickle.loads(question):
            case ("page", number):
                return self.page(number)
            case ("wrote", number, places):
                return to_message(lambda _: self._pages.note_writes(number, places))
            case ("changed", span, places):
                return to_message(lambda _: self._judge_changed_items(span, {*places}))
            case ("builds", _, imported, *_):
                self.imported.update(imported)
            case ("imports",):
                names = [name for name in list(sys.modules) if name in self._loaded_modules and is_library_module(name)]
                job, own = self._manifest, self._answers.files.first_names
                imports = Imports(names, job.threads, own, job.search_path, self._variables, job.settings)
                return to_message(lambda _: imports)
            case ("must_send_map", key, _):
                return to_message(lambda _: self._mapped_files.must_send(key))
            case ("map", key):
                return to_message(lambda beside: payload_for(self._mapped_files.content(key), beside))
            case ("verdict", index):
                return to_message(lambda _: tuple(self.verdicts[index]))
            case ("expected", index):
                return to_message(lambda _: self._expected[index])
        return self._answers.answer(question)

    def add_warning(self, text: str) -> None:
        """It is shown when the result is delivered, unless it is empty."""
        self._warnings.append(text)

    def reraise(self, data: bytes, node: str) -> NoReturn:
        raise rebuild(data, node, self._originals())

    def fail(self, error: JobError) -> NoReturn:
        if isinstance(error, WorkerCrashed) and error.item_index is not None:
            show_item(error, self.items[error.item_index])
        raise error

    def bad_items(self) -> dict[int, str]:
        """The errors of the items whose values `on_error` gave, by index."""
        return dict(sorted(self._bad_items.copy().items()))

    def note_bad_items(self, span: Span, errors: dict[int, str]) -> None:
        """Those in the value of `span` that counts, by their indexes from its start. It may replace an earlier one."""
        for item in [item for item in self._bad_items.copy() if span[0] <= item < span[1]]:
            del self._bad_items[item]
        self._bad_items.update({span[0] + item: error for item, error in errors.items()})

    def deliver(self, root: memoryview) -> Any:
        """What the job's future gets. A caller that waits takes the last step itself, under its thread's settings."""
        if not self.is_submitted:
            return functools.partial(self._finish, root)
        self.take_callers_settings()
        return self._finish(root)

    def deliver_sections(self, sections: dict[Span, memoryview]) -> Any:
        """Likewise for values that tile the items."""

        def load(op: Callable[[Any, Any], Any]) -> Any:
            folder = Folder(self._fn, self._frozen_op(), self._initial, check_op=self._manifest.check_op)
            return merge_sections(sections, folder, functools.partial(self._load, op=op))

        finish = functools.partial(self.finish, load)
        if not self.is_submitted:
            return finish
        self.take_callers_settings()
        return finish()

    def take_callers_settings(self) -> None:
        """In a thread that is to decode or merge values."""
        self.moment.enter()
        apply_in_thread(self._manifest.settings)

    def _as_at_the_call(self, step: Callable[[], Any], *, applies_op: bool) -> Any:
        """For the user's code that runs in the caller once the job has begun."""
        if not (self.is_submitted and (at_submit := self._answers.at_submit)):
            return call_here(step)
        return LastStep(at_submit, self._manifest.settings, applies_op=applies_op).run(lambda: call_here(step))

    def _finish(self, root: memoryview) -> Any:
        return self.finish(functools.partial(self._load, root, (0, self.count)))

    def _load(self, root: memoryview, span: Span, op: Callable[[Any, Any], Any]) -> Any:
        """A large value keeps using the memory of `root` if that is writable, since a copy might not fit beside it."""
        with copying_arrays(len(root)):
            return joins.load([copy_memory(root) if root.readonly else root], span, self._originals(), op)

    def check(self) -> None:
        """Raises if what workers have found shows their values to be wrong."""
        self._mapped_files.check()
        self._pages.check_writes()
        self.first_fills.check()

    def finish(self, load: Callable[[Callable[[Any, Any], Any]], Any]) -> Any:
        """`load` takes `op`, and gives the root's value."""
        self.check()
        self.add_warning(warning_for(self.bad_items()))
        self._show_warnings()
        folder, initial = Folder(self._fn, self._frozen_op()), self._initial
        if self._initials_ownership:
            folder.ownership = self._initials_ownership
        else:
            initial = folder.ownership.copy(initial)
        return self._as_at_the_call(
            lambda: folder.finish(initial, load(folder.op)), applies_op=initial is not NO_INITIAL
        )

    def _judge_changed_items(self, span: Span, places: set[int]) -> None:
        if not isinstance(self.items, list | tuple):
            return
        with self._answers.lock:
            if not self._shared:
                reach = self._shipment.reach
                variables = [("fn", self._fn), ("op", self._op), *reach.variables()]
                captured = [leaf for name, value in variables for _, leaf in leaves(name, value, ())]
                with_fn = {*map(id, reach.originals.values()), *map(id, self._common)}
                self._shared = SharedContainers(self.items, with_fn, captured, self._scratch)
        self._shared.refuse_changes(span, places)

    def _show_warnings(self) -> None:
        for text in filter(None, dict.fromkeys(self._warnings)):
            warn(text)
        packaging = [each for each in (self._source, self.items) if isinstance(self._source, Iterator)]
        if self._manifest.check_fn and holds_a_generator(self._pages.originals, packaging, self._scratch):
            warn(
                "fn changed only copies of the random generators in the items, so yours will repeat their draws. "
                "Spawn new ones for each call, or list them in scratch=."
            )

    def _originals(self) -> Originals:
        originals, reach = Originals(), self._shipment.reach
        originals.objects, originals.local, originals.spaces = reach.originals, self._pages.originals, reach.spaces
        originals.keys_may_differ = functools.cache(
            lambda: not self._manifest.check_fn or self._pages.have_changed_here()
        )
        return originals


def warn(text: str) -> None:
    """From the line that called treefold."""
    are_ours = [module.startswith("treefold.") for module, _ in callers()]
    warnings.warn(text, stacklevel=2 + [*are_ours[:-1], False].index(False))
