"""What is known of MPICH and its descendants, of Open MPI, and of mpi4py."""

import contextlib
import functools
import importlib
import os
import re
import shutil
import sys
import time
from pathlib import Path
from typing import Any

PMI_FD = "PMI_FD"
"""The variable that names the descriptor at which MPICH's `mpiexec` serves a rank."""
UNBOUND = dict.fromkeys(["OMPI_MCA_hwloc_base_binding_policy", "PRTE_MCA_hwloc_default_binding_policy"], "none")
"""Each `mpiexec` of Open MPI would bind its ranks to the machine's first cores, whichever it has been given."""
_OF_A_LAUNCHER = re.compile(r"(SLURM|PBS|LSB|SGE|PE|COBALT|LOADL)_|HYDRA_HOST_FILE$|OMPI_(?!MCA_|ALLOW_)")
"""With these, `mpiexec` would start ranks all over the allocation, or refuse to run under another."""
_ON_THIS_MACHINE = {
    **dict.fromkeys(["HYDRA_LAUNCHER", "I_MPI_HYDRA_BOOTSTRAP"], "fork"),
    **dict.fromkeys(["HYDRA_IFACE", "I_MPI_HYDRA_IFACE", "FI_TCP_IFACE"], "lo"),
    "FI_PROVIDER": "tcp",  # Its `shm` would leave files behind a killed group. MPICH has shared memory of its own.
    "I_MPI_FABRICS": "shm",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader",
    "UCX_TLS": "self,sm",
}
"""MPI takes connections with no key, so only transports that no other machine can reach are allowed."""
_LONGEST_NAP_S = 0.001
_ENDS_BY_ITSELF = {"MPIR_CVAR_COREDUMP_ON_ABORT": "1", "OMPI_MCA_opal_signal": ""}
"""MPICH's `Abort` would return, and leave the kill to `mpiexec`. Open MPI's stack would crowd out Python's."""
_FIXED_SUMS = {
    "OMPI_MCA_coll": "^han,sm,hcoll,ucc,xhc,acoll",
    "MPIR_CVAR_DEVICE_COLLECTIVES": "none",
    **{f"MPIR_CVAR_{each}_INTRA_ALGORITHM": "recursive_doubling" for each in ("ALLREDUCE", "SCAN")},
    **{f"MPIR_CVAR_I{each}_INTRA_ALGORITHM": "sched_recursive_doubling" for each in ("ALLREDUCE", "SCAN")},
    "MPIR_CVAR_REDUCE_INTRA_ALGORITHM": "binomial",
    "MPIR_CVAR_IREDUCE_INTRA_ALGORITHM": "sched_binomial",
}
"""Otherwise the order of a sum follows the ranks' places, and in MPICH also how often a communicator has been used."""


def is_a_process_manager(command: str) -> bool:
    """One of MPICH's, which last until their program ends and only start its ranks."""
    program, *arguments = command.split() or [""]
    return os.path.basename(program) == "hydra_pmi_proxy" or arguments[:1] == ["-pmi_args"]


def find_mpiexec() -> str | None:
    """As mpi4py finds its library: in this Python's environment first, unless it is told which to load."""
    is_told = any(map(os.environ.get, ("MPI4PY_LIBMPI", "MPI4PY_MPIABI")))
    folders = [os.path.dirname(sys.executable)] * (not is_told) + os.get_exec_path()
    return shutil.which("mpiexec", path=os.pathsep.join(folders))


def on_this_machine(mpiexec: str, ranks: int) -> list[str]:
    return [mpiexec, "-host", f"localhost:{ranks}", "-n", str(ranks)]


def variables_for_mpiexec(folder: str, preloaded: str, *, lacks_cores: bool) -> dict[str, str]:
    """The ranks get them from it. Each MPI passes over the others'. What a killed one leaves lies in `folder`."""
    defaults = {
        **dict.fromkeys(["OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"], "1"),
        **{f"OMPI_MCA_{each}_backing_directory": folder for each in ("btl_vader", "btl_sm", "osc_sm", "osc_rdma")},
        **dict.fromkeys(["OMPI_MCA_mpi_yield_when_idle", "MPIR_CVAR_ENABLE_HEAVY_YIELD"], str(int(lacks_cores))),
    }
    own = {name: value for name, value in os.environ.items() if not _OF_A_LAUNCHER.match(name)}
    own["LD_PRELOAD"] = f"{preloaded} {own.get('LD_PRELOAD', '')}".rstrip()
    return defaults | own | UNBOUND | _ON_THIS_MACHINE | _ENDS_BY_ITSELF | _FIXED_SUMS | {"TMPDIR": folder}


def callers_variables() -> dict[str, str | None]:
    """How Devito is to split a grid, which it reads as it is imported. Only a rank may follow the caller in that."""
    variables = {name: os.environ.get(name) for name in ("DEVITO_MPI", "DEVITO_TOPOLOGY")}
    if devito := sys.modules.get("devito"):
        mode = devito.configuration["mpi"]
        variables["DEVITO_MPI"] = mode if isinstance(mode, str) else str(int(mode))
    return variables


class World:
    """This process as a rank. It starts MPI."""

    place: tuple[int, int] | None = None
    """This process's rank and their number, if it is one. Then it must not run user code unless the others do."""
    folders: tuple[str, ...] = ()
    """Where Open MPI has the maps through which ranks talk. Those must stay shared."""

    def __init__(self, folder: str) -> None:
        self._mpi = mpi = importlib.import_module("mpi4py.MPI")
        self._own = mpi.COMM_WORLD.Dup()
        self.rank: int = self._own.rank
        self.size: int = self._own.size
        self.library: str = " ".join(mpi.Get_library_version().strip("\0").splitlines()[0].split()[:3]).rstrip(",")
        self.meet()
        World.place, World.folders = (self.rank, self.size), (folder,)
        unlink_segments()

    def meet(self) -> None:
        """A rank that has long to wait gives up its core, which `Barrier` would not."""
        barrier, began = self._own.Ibarrier(), time.monotonic()
        while not barrier.Test():
            time.sleep(min((time.monotonic() - began) / 20, _LONGEST_NAP_S))

    def has_ended(self) -> bool:
        return bool(self._mpi.Is_finalized())

    def has_a_message(self) -> bool:
        return bool(self._mpi.COMM_WORLD.Iprobe())

    def has_raised(self, error: BaseException) -> bool:
        return isinstance(error, self._mpi.Exception)

    def joins_several(self, value: Any) -> bool:
        """Whether it is a communicator of several ranks, as any distributed array holds."""
        return issubclass(type(value), self._mpi.Comm) and bool(value) and value.size > 1


def has_started() -> bool:
    is_initialized = getattr(sys.modules.get("mpi4py.MPI"), "Is_initialized", bool)
    return bool(is_initialized())


def was_made_here(value: Any) -> bool:
    """Whether it is a communicator that this process has derived from its own world."""
    mpi = sys.modules["mpi4py.MPI"]
    return issubclass(type(value), mpi.Comm) and bool(value) and value not in (mpi.COMM_WORLD, mpi.COMM_SELF)


def unlink_segments() -> None:
    """MPICH would only in `MPI_Finalize`, and a worker ends by being killed. All ranks have mapped them.

    A world of one has a segment too, which would count as an output that `fn` has left open.
    """
    if has_started():
        _unlink_once()


@functools.cache
def _unlink_once() -> None:
    for path in set(re.findall(rb"/dev/shm/mpich_shm_\w+$", Path("/proc/self/maps").read_bytes(), re.MULTILINE)):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
