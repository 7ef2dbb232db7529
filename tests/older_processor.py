"""Variables under which a node computes as an older processor does."""

import os
import platform
import sys

import numpy as np  # noqa: F401

UMATH = sys.modules.get("numpy._core._multiarray_umath") or sys.modules["numpy.core._multiarray_umath"]
DISPATCHED = [name for name in UMATH.__cpu_dispatch__ if UMATH.__cpu_features__[name]]
OLDER_NUMPY = {"NPY_DISABLE_CPU_FEATURES": " ".join(DISPATCHED)}
_OLD_KERNEL = "Nehalem" if platform.machine() == "x86_64" else "ARMV8"
OLDER_BLAS = {} if "OPENBLAS_CORETYPE" in os.environ else {"OPENBLAS_CORETYPE": _OLD_KERNEL}
"""A machine that pins its kernel has a reason, and nodes do not override it either."""
