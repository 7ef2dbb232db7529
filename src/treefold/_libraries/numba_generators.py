"""The global generators of numba's compiled code, which are not those of `random` and numpy.

Each thread has its own, and uses them without the GIL. So they are watched by compiled code, which takes the place of
three C functions of numba's `_random.c`. A state's `is_initialized`, which numba sets to 1 and only compares with 0,
holds the number of the item that seeded it. One that another item seeded is marked as used up, so that its next draw
has to shuffle it. To shuffle a state that this item has not seeded is then an unseeded draw.
"""

import contextlib
import ctypes
import importlib
import sys
from collections.abc import Callable, Iterator
from typing import Any

_NAMES = {"np": "numpy.random", "py": "random"}
_FIELDS = """
    %stamp_at = getelementptr %State, %State* %state, i32 0, i32 4
    %item = load volatile i32, i32* @item
"""
_CODE = f"""
%State = type {{i32, [624 x i32], i32, double, i32}}
@item = global i32 2
declare void @numbas_rnd_init(%State*, i32)
declare void @numbas_rnd_shuffle(%State*)

define void @rnd_init(%State* %state, i32 %seed) {{
    call void @numbas_rnd_init(%State* %state, i32 %seed)
    {_FIELDS}
    store i32 %item, i32* %stamp_at
    ret void
}}

define void @rnd_shuffle(%State* %state) {{
    call void @numbas_rnd_shuffle(%State* %state)
    {_FIELDS}
    %stamp = load i32, i32* %stamp_at
    %is_seeded = icmp eq i32 %stamp, %item
    br i1 %is_seeded, label %done, label %unseeded
unseeded:
    %met = sub i32 0, %item
    store i32 %met, i32* %stamp_at
    call void @note_np(%State* %state)
    call void @note_py(%State* %state)
    br label %done
done:
    ret void
}}
"""
_CODE_OF_EACH = f"""
@drawn_KIND = global i32 0
declare %State* @numbas_get_KIND_random_state()

define void @note_KIND(%State* %state) {{
    %own = call %State* @numbas_get_KIND_random_state()
    %is_own = icmp eq %State* %state, %own
    br i1 %is_own, label %note, label %done
note:
    store volatile i32 1, i32* @drawn_KIND
    br label %done
done:
    ret void
}}

define %State* @get_KIND_random_state() {{
    %state = call %State* @numbas_get_KIND_random_state()
    {_FIELDS}
    %stamp = load i32, i32* %stamp_at
    %met = sub i32 0, %item
    %is_new = icmp eq i32 %stamp, 1
    %is_seeded = icmp eq i32 %stamp, %item
    %is_met = icmp eq i32 %stamp, %met
    %is_this_items = or i1 %is_seeded, %is_met
    %is_left = or i1 %is_new, %is_this_items
    br i1 %is_left, label %done, label %use_up
use_up:
    %index_at = getelementptr %State, %State* %state, i32 0, i32 0
    %has_gauss_at = getelementptr %State, %State* %state, i32 0, i32 2
    store i32 624, i32* %index_at
    store i32 0, i32* %has_gauss_at
    store i32 %met, i32* %stamp_at
    br label %done
done:
    ret %State* %state
}}
"""
_REPLACED = ("rnd_init", "rnd_shuffle", *(f"get_{kind}_random_state" for kind in _NAMES))
_LAST_ITEM, _NO_ITEM = 2**31 - 1, -1


class _State(ctypes.Structure):
    _fields_ = (
        ("index", ctypes.c_int32),
        ("words", ctypes.c_uint32 * 624),
        ("has_gauss", ctypes.c_int32),
        ("gauss", ctypes.c_double),
        ("stamp", ctypes.c_int32),
    )


class NumbasGenerators:
    """Make it before any kernel is compiled."""

    def __init__(self, _: Any) -> None:
        helpers, llvm = sys.modules["numba._helperlib"].c_helpers, importlib.import_module("llvmlite.binding")
        llvm.initialize_native_target()
        llvm.initialize_native_asmprinter()
        self._getters = [ctypes.CFUNCTYPE(ctypes.c_void_p)(helpers[f"get_{kind}_random_state"]) for kind in _NAMES]
        for name in _REPLACED:
            llvm.add_symbol(f"numbas_{name}", helpers[name])
        code = llvm.parse_assembly(_CODE + "".join(_CODE_OF_EACH.replace("KIND", kind) for kind in _NAMES))
        machine = llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(jit=True)
        self._engine = llvm.create_mcjit_compiler(code, machine)
        self._engine.finalize_object()
        for name in _REPLACED:
            helpers[name] = self._engine.get_function_address(name)
            llvm.add_symbol(f"numba_{name}", helpers[name])
        self._item = self._variable("item")
        self._drawn = {name: self._variable(f"drawn_{kind}") for kind, name in _NAMES.items()}

    def _variable(self, name: str) -> ctypes.c_int32:
        return ctypes.c_int32.from_address(self._engine.get_global_value_address(name))

    def begin_item(self) -> None:
        """No earlier seed counts from now on."""
        self._item.value = self._item.value + 1 if self._item.value < _LAST_ITEM else 2

    @contextlib.contextmanager
    def apart(self, on_use: Callable[[], object]) -> Iterator[None]:
        """No seed of this thread's serves into or out of the block. It calls `on_use` if that has seeded or drawn.

        A draw from such a seed gives other numbers, so it must lead to a refusal. An unused state gets its seed back.
        """
        item, states = self._item.value, [_State.from_address(get()) for get in self._getters]
        drawn, seeded = self.drawn(), [each for each in states if each.stamp == item]
        for each in seeded:
            each.stamp = _NO_ITEM
        try:
            yield
        finally:
            if self.drawn() != drawn or any(each.stamp == item for each in states):
                on_use()
            for each in states:
                if each.stamp == item:
                    each.stamp = _NO_ITEM
                elif each.stamp == _NO_ITEM and each in seeded:
                    each.stamp = item

    @contextlib.contextmanager
    def kept(self) -> Iterator[None]:
        """This thread's states are afterwards as they were."""
        saved = {get(): ctypes.string_at(get(), ctypes.sizeof(_State)) for get in self._getters}
        try:
            yield
        finally:
            for address, state in saved.items():
                ctypes.memmove(address, state, len(state))

    def drawn(self) -> set[str]:
        """Those that have had an unseeded draw, by the name of the module that a user draws from."""
        return {name for name, flag in self._drawn.items() if flag.value}

    def set_drawn(self, names: set[str]) -> None:
        for name, flag in self._drawn.items():
            flag.value = name in names
