"""What decides the last bits of a machine's arithmetic, beyond the builds of its packages."""

import functools
import hashlib
import importlib
import math
import os
import platform
import sys
from collections.abc import Container, Mapping
from pathlib import Path
from typing import NamedTuple

from threadpoolctl import ThreadpoolController

from treefold._system.hardware import Machine, brand, features, native_options

_SAMPLES = 3000  # glibc's code with and without FMA differs for about one argument in a thousand
_LIBM = ("sin", "cos", "tan", "asin", "acos", "atan", "sinh", "tanh", "exp", "expm1", "log", "log1p", "log10", "erf")


class _Dispatch(NamedTuple):
    """The variables that steer a library's choice of instructions."""

    deciding: tuple[str, ...]
    """With all of these set, the processor has no say."""
    others: tuple[str, ...] = ()


_ONEDNN = "ONEDNN_MAX_CPU_ISA"
_DISPATCH = {
    "torch": _Dispatch(("ATEN_CPU_CAPABILITY", "MKL_CBWR", _ONEDNN), ("MKL_ENABLE_INSTRUCTIONS", "DNNL_MAX_CPU_ISA")),
    "numba": _Dispatch(("NUMBA_CPU_NAME", "NUMBA_CPU_FEATURES"), ("NUMBA_ENABLE_AVX", "NUMBA_DISABLE_INTEL_SVML")),
    "tensorflow": _Dispatch((_ONEDNN,), ("TF_ENABLE_ONEDNN_OPTS",)),
    "jaxlib": _Dispatch((), ("XLA_FLAGS",)),
    "devito": _Dispatch((), ("DEVITO_ARCH", "DEVITO_PLATFORM")),
}
STEERING = {library: deciding + others for library, (deciding, others) in _DISPATCH.items()}


def this_machine(*, compiles: bool = True) -> Machine:
    variables = {name: os.environ[name] for names in STEERING.values() for name in names if name in os.environ}
    return Machine(features(), variables, brand(), native_options() if compiles else ())


@functools.cache
def processor() -> str:
    """What numpy, its BLAS and libm compute with. Two processors with the same text give the same bits there."""
    importlib.import_module("numpy")  # not at the top, since a worker sets variables before numpy loads
    umath = sys.modules.get("numpy._core._multiarray_umath") or sys.modules["numpy.core._multiarray_umath"]
    used = [name for name in (*umath.__cpu_baseline__, *umath.__cpu_dispatch__) if umath.__cpu_features__.get(name)]
    # Other packages bring a BLAS of their own, which a caller may have loaded and a node has not.
    libraries = ThreadpoolController().select(user_api="blas").info()
    own = [each for each in libraries if "numpy" in Path(each["filepath"]).parent.name] or libraries
    kernels = sorted({f"{each['internal_api']} {each['architecture']}" for each in own if each.get("architecture")})
    return ", ".join([" ".join([platform.machine(), *used]), *kernels, f"libm {_libm()}"])


def dispatch(machine: Machine) -> dict[str, str]:
    """The same for each library that chooses its own instructions. A node cannot import them to ask."""
    found = {}
    for library, (deciding, others) in _DISPATCH.items():
        is_decided = deciding and all(name in machine.variables for name in deciding)
        hardware = None if is_decided else machine.features + machine.native * (library == "devito")
        found[library] = _digest([hardware, *map(machine.variables.get, deciding + others)])
    return found


def for_a_job(text: str, by_library: Mapping[str, str], used: Container[str]) -> str:
    """From a machine's `processor` and `dispatch`, and the distributions that the job uses."""
    return ", ".join([text, *(f"{library} {each}" for library, each in by_library.items() if library in used)])


def callers_kind(used: Container[str]) -> str:
    return for_a_job(processor(), dispatch(this_machine(compiles="devito" in used)), used)


def _libm() -> str:
    """Its version and its choice of code show only in its results."""
    arguments = [number / _SAMPLES for number in range(1, _SAMPLES)]
    values = [[*map(getattr(math, name), arguments)] for name in _LIBM]
    values += [[math.pow(each, 1 + each) + math.atan2(each, 0.3) + math.sin(99 * each) for each in arguments]]
    return _digest([hash(tuple(each)) for each in values])


def _digest(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:8]
