import contextlib
import ctypes.util
import os
import shutil
import sys

import pytest

import treefold
from tests.patience import long_patience

OPEN_MPI = "/usr/bin/mpiexec.openmpi"


@contextlib.contextmanager
def nodes_with(library, mpiexec, folder, **options):
    """A cluster whose mpi4py loads that MPI, and whose PATH begins with that one's `mpiexec`."""
    pytest.importorskip("mpi4py")
    programs = {"mpich": shutil.which("mpiexec.hydra", path=os.path.dirname(sys.executable)), "openmpi": OPEN_MPI}
    if not all(each and os.path.exists(each) for each in (programs[library], programs[mpiexec])):
        pytest.skip("needs MPICH from PyPI, and Debian's Open MPI")
    (folder / "mpiexec").write_text(f'#!/bin/sh\nexec {programs[mpiexec]} "$@"\n')
    (folder / "mpiexec").chmod(0o755)
    with long_patience(), contextlib.ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:
            if (library, mpiexec) != ("mpich", "mpich"):
                patch.setenv("MPI4PY_MPIABI", library)
                patch.setenv("PATH", str(folder), prepend=os.pathsep)
            if library == "openmpi":
                patch.setenv("MPI4PY_LIBMPI", ctypes.util.find_library("mpi"))
            cluster = stack.enter_context(treefold.Cluster.local(**options))
        yield cluster


@pytest.fixture(scope="module", params=["mpich", "openmpi"])
def mpi(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(mpi, tmp_path_factory):
    """It has room for one group of two."""
    with nodes_with(mpi, mpi, tmp_path_factory.mktemp(mpi), nodes=1, workers=2) as cluster:
        yield cluster
