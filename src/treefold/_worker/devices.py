"""After an illegal access or a hardware fault, CUDA fails for as long as the process lives. So that is a crash."""

import os
import sys
import traceback
from collections.abc import Callable
from typing import Any

from treefold._guards.open_files import files
from treefold._libraries import gpu_arrays
from treefold._libraries.cupy import try_cupys_device
from treefold._python.last_use import FOLDS


def watching(fn: Callable[[Any], Any]) -> Callable[[Any], Any]:
    """Kernels fail after their launch has returned. To wait for them names the right item."""
    if not (gpu_arrays.has_own_gpus or os.path.exists("/dev/nvidiactl")):
        return fn
    worker = os.getpid()

    def watched(item: Any) -> Any:
        has_raised = False
        try:
            return fn(item)
        except Exception:
            has_raised = True
            raise
        finally:
            if (has_raised or gpu_arrays.has_own_gpus) and os.getpid() == worker:
                _exit_if_broken()

    FOLDS.add(watched.__code__)
    return watched


def _exit_if_broken() -> None:
    try:
        gpu_arrays.wait_for_devices()
        if gpu_arrays.has_own_gpus:
            try_cupys_device()
    except RuntimeError as error:
        try:
            if error.__context__:
                traceback.print_exception(error.__context__)
            print(f"treefold: this process can no longer use its GPU: {error}", file=sys.stderr)
            files.flush_all()
        finally:
            os._exit(1)
