"""The driver's side: turns a call's arguments into bytes, and the root's bytes into the result."""

import os
import pickle
import sys
from collections.abc import Callable, Iterable
from typing import Any

import cloudpickle

from treefold._usercode import sources
from treefold._usercode.arrays import LARGE_BYTES, Block
from treefold._usercode.drawing import as_sequence
from treefold._usercode.failure import show_place
from treefold._usercode.initial import NO_INITIAL, empty_result, final_result, initial_types
from treefold._usercode.job_code import pickle_code
from treefold._usercode.manifest import Manifest
from treefold._usercode.ownership import memo_type, private_copy
from treefold._usercode.pages import Broadcast, Pages, copy_memory
from treefold._usercode.process_state import capture_arithmetic, capture_variables, current_folder, swap_state
from treefold._usercode.reach import Reach
from treefold._usercode.serial import check_arguments
from treefold._usercode.snapshot import copy_function
from treefold._values.elementwise import elementwise_name
from treefold._values.encoding import decode


class PackedJob:
    def __init__(
        self,
        fn: Callable[[Any], Any],
        op: Callable[[Any, Any], Any],
        items: Iterable[Any],
        *,
        initial: Any = NO_INITIAL,
        snapshot: bool,
        threads_per_worker: int,
        workers: int,
    ) -> None:
        """`workers` is a hint for the size of pages. `snapshot`, with `detach`, hides the caller's later edits."""
        check_arguments(fn, op)
        if sys.modules["__main__"].__name__ == sources.SPAWNED_SCRIPT:  # cloudpickle takes it to be importable
            cloudpickle.register_pickle_by_value(sys.modules["__main__"])
        items = as_sequence(items)
        self.count = len(items)

        reach, broadcast = Reach(), Broadcast()
        code = pickle_code(fn, op, reach)
        extent, libraries = reach.extent(), len(reach.modules)
        self._pages = Pages(items, reach, broadcast, workers, snapshot)
        if (extent, libraries) != (reach.extent(), len(reach.modules)):  # the items refer to more
            del code
            code = pickle_code(fn, op, reach)
        reach.captured = {}
        self._op, self._initial, self._arithmetic = op, initial, {}
        if initial is not NO_INITIAL:
            self._arithmetic = capture_arithmetic()
            if snapshot:
                self._op, self._initial = copy_function(op), private_copy(initial, memo_type(op)())
        self._classes = reach.classes  # results name them, so they must outlive the job
        shipment = sources.shipment(frozenset(reach.modules))
        files: bytes | int = shipment.files
        if len(shipment.files) >= LARGE_BYTES:
            files = broadcast.add(Block.of(memoryview(shipment.files)))
        manifest = Manifest(
            threads=threads_per_worker,
            tolerates_read_only="torch" not in reach.modules and not (broadcast.blocks and _uses_large_memory(op)),
            module_files=files,
            search_path=[os.path.abspath(entry) for entry in sys.path if isinstance(entry, str)],
            variables=capture_variables(reach.strings),
            folder=current_folder(),
            code=code.stream,
            code_buffers=[broadcast.add(block) for block in code.blocks],
            initial_types=initial_types(op, initial),
            inline_items=self._pages.inline,
            page_items=self._pages.page_items,
        )
        self.buffers = [memoryview(pickle.dumps(manifest)), *(block.read() for block in broadcast.blocks)]
        """The broadcast inputs."""
        self.page_items = self._pages.page_items
        """How many items a page holds, or 0 if the items are part of `buffers[0]`."""
        self.largest_page_bytes = self._pages.largest_bytes
        self.private_bytes = 2 * len(code.stream) + len(shipment.files)
        """About how much each worker allocates to load the job: the pickle, and what is built from it."""
        self.environment = f"{threads_per_worker}:{shipment.edits}".encode()
        """Workers that ran a job of this driver with another value cannot run this one."""
        self.requirements = sources.requirements(reach.modules)

    def detach(self) -> None:
        """Complete the snapshot by copying large buffers. This waits until the job is known to fit."""
        self._pages.detach()
        self.buffers = [*map(copy_memory, self.buffers)]

    def page(self, number: int) -> list[memoryview]:
        return self._pages.page(number)

    def finish(self, root: memoryview) -> Any:
        """The job's result. It keeps using the memory of `root` if that is writable."""
        replaced = swap_state(self._arithmetic)  # this is not the thread that called
        try:
            return final_result(self._op, self._initial, decode(copy_memory(root) if root.readonly else root))
        except BaseException as error:
            show_place(error)
            raise
        finally:
            swap_state(replaced)

    def empty_result(self) -> Any:
        return empty_result(self._initial)


pack = PackedJob


def _uses_large_memory(op: Any) -> bool:
    return elementwise_name(op) is None and bool(pickle_code(op, None, Reach()).blocks)
