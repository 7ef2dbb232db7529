"""Chooses between the two MPIs that the tests have."""

import contextlib
import ctypes.util
import os
import shutil
import sys

import pytest

import treefold
from tests.patience import long_patience

MPIS = ["mpich", "openmpi"]


def variables_for(library, mpiexec, folder):
    """With these, a node's mpi4py loads that library, and the node runs that one's `mpiexec`."""
    pytest.importorskip("mpi4py")
    programs = {
        "mpich": shutil.which("mpiexec.hydra", path=os.path.dirname(sys.executable)),
        "openmpi": shutil.which("mpiexec.openmpi"),
    }
    if not (programs[library] and programs[mpiexec]):
        pytest.skip("needs MPICH from PyPI, and Debian's Open MPI")
    if library == mpiexec == "mpich":
        return {}
    (folder / "mpiexec").write_text(f'#!/bin/sh\nexec {programs[mpiexec]} "$@"\n')
    (folder / "mpiexec").chmod(0o755)
    return {"MPI4PY_LIBMPI": ctypes.util.find_library("mpi"), "PATH": f"{folder}:{os.environ['PATH']}"}


@contextlib.contextmanager
def nodes_with(library, mpiexec, folder, **options):
    with long_patience(), contextlib.ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:
            for name, value in variables_for(library, mpiexec, folder).items():
                patch.setenv(name, value)
            cluster = stack.enter_context(treefold.Cluster.local(**options))
        yield cluster
