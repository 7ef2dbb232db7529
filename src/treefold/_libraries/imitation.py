"""How an abler machine computes as another does. See `arithmetic` for a kind's text."""

import os
from collections.abc import Container

import msgspec

from treefold._libraries.arithmetic import STEERING, dispatch
from treefold._system.hardware import Machine

COMPILE_AS = "TREEFOLD_COMPILE_AS"
"""The `Machine` for which Devito is to compile, as JSON."""
_NUMPYS = "NPY_DISABLE_CPU_FEATURES"
KINDS_VARIABLES = {_NUMPYS, "NPY_ENABLE_CPU_FEATURES", "OPENBLAS_CORETYPE", "GLIBC_TUNABLES"}.union(*STEERING.values())
"""All that set a node's kind."""
_GNU = (None, "custom", "gcc", "gnu")


class CannotImitate(Exception):
    pass


def numpys_settings(own: str, theirs: str) -> dict[str, str]:
    """The variables under which `processor()` should give their text. Only a trial shows that it does."""
    (own_sets, own_parts), (their_sets, their_parts) = _parse(own), _parse(theirs)
    if lacking := [name for name in their_sets if name not in own_sets]:
        raise CannotImitate(f"it lacks {' '.join(lacking)}")
    settings = {}
    if newer := [name for name in own_sets if name not in their_sets]:
        settings[_NUMPYS] = " ".join([*os.environ.get(_NUMPYS, "").replace(",", " ").split(), *newer])
    if "openblas" in their_parts and own_parts.get("openblas") != their_parts["openblas"]:
        settings |= _unless_set({"OPENBLAS_CORETYPE": their_parts["openblas"]})
    if own_parts.get("libm") != their_parts.get("libm"):
        settings |= _unless_set({"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA"})
    return settings


def libraries_settings(own: Machine, theirs: Machine, used: Container[str]) -> dict[str, str]:
    """The variables under which those libraries choose the instructions that they do there."""
    if lacking := [name for name in theirs.features if name not in own.features and name.islower()]:
        raise CannotImitate(f"it lacks {' '.join(lacking)}")
    settings, wanted = dict[str, str](), dispatch(theirs)
    for library in [each for each, digest in dispatch(own).items() if each in used and digest != wanted[each]]:
        steering = {name: theirs.variables[name] for name in STEERING[library] if name in theirs.variables}
        settings |= _unless_set(steering)
        steered = msgspec.structs.replace(own, variables=own.variables | steering)
        if library == "devito" and _can_compile_as(own, theirs):
            steered = msgspec.structs.replace(theirs, variables=steered.variables)
            settings[COMPILE_AS] = msgspec.json.encode(theirs).decode()
        if dispatch(steered)[library] != wanted[library]:
            raise CannotImitate(f"{library} would choose other instructions there")
    return settings


def _can_compile_as(own: Machine, theirs: Machine) -> bool:
    """With the same gcc, on x86, where Devito passes it `-march=native`."""
    needed = {each for each in theirs.native if not each.startswith(("-mno-", "-march=", "-mtune="))}
    return "-msse2" in needed and needed <= {*own.native} and theirs.variables.get("DEVITO_ARCH") in _GNU


def _unless_set(settings: dict[str, str]) -> dict[str, str]:
    """Whoever started the node may have had a reason."""
    for name, value in settings.items():
        if os.environ.get(name, value) != value:
            raise CannotImitate(f"it was started with {name}={os.environ[name]}")
    return settings


def _parse(kind: str) -> tuple[list[str], dict[str, str]]:
    sets, *parts = kind.split(", ")
    return sets.split(), {name: value for name, _, value in (part.partition(" ") for part in parts)}
