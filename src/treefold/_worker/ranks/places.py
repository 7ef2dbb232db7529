"""Has the site's `mpiexec` make a place in one MPI job for each rank."""

import contextlib
import importlib.util
import json
import os
import select
import socket
import subprocess
import sys
from collections.abc import Iterator
from typing import NamedTuple

from treefold._errors import EnvironmentMismatch
from treefold._libraries import mpi

_DOOR = "door"
_PLACEHOLDER = os.path.join(os.path.dirname(__file__), "placeholder.py")
_LOOK_S = 0.1


class Place(NamedTuple):
    variables: dict[str, str]
    """What MPI has to find in the environment as it starts."""
    placeholder: socket.socket
    """That ends when this is closed."""

    @contextlib.contextmanager
    def taken(self) -> Iterator[None]:
        """Afterwards, a program that `fn` starts must not take itself for this rank."""
        for name, value in self.variables.items():
            os.putenv(name, value)
        yield
        for name in self.variables:
            os.putenv(name, os.environ[name]) if name in os.environ else os.unsetenv(name)


class Mpiexec:
    def __init__(self, ranks: int, folder: str, *, lacks_cores: bool) -> None:
        """`folder` is this account's alone, so no other can take a place."""
        if not (program := mpi.find_mpiexec()):
            raise EnvironmentMismatch(
                f"ranks_per_worker needs `mpiexec`, and {socket.gethostname()} has none beside {sys.executable} or on "
                "the node's PATH. Load the site's MPI before the nodes start, or run `pip install mpich`."
            )
        if not (loopback := importlib.util.find_spec("treefold._native.loopback")):
            raise EnvironmentMismatch("treefold's C modules have not all been built: install it again with pip")
        library = os.open(str(loopback.origin), os.O_RDONLY)  # $LD_PRELOAD takes no path with a space or a colon.
        self.program, self._ranks = program, ranks
        self._door, opened = socket.socket(socket.AF_UNIX), os.open(folder, os.O_PATH)
        self._door.bind(f"/proc/self/fd/{opened}/{_DOOR}")  # A socket's path has 107 bytes at most.
        os.close(opened)
        self._door.listen(ranks)
        self.output, its_output = os.pipe()
        self._process = subprocess.Popen(
            [*mpi.on_this_machine(program, ranks), sys.executable, "-IS", _PLACEHOLDER, _DOOR, mpi.PMI_FD],
            cwd=folder,
            env=mpi.variables_for_mpiexec(folder, f"/proc/{os.getpid()}/fd/{library}", lacks_cores=lacks_cores),
            stdin=subprocess.DEVNULL,
            stdout=its_output,
            stderr=its_output,
            start_new_session=True,  # It would pass on the signals that pause the group.
        )
        self.pid = self._process.pid
        os.close(its_output)
        os.set_blocking(self.output, False)

    def places(self) -> list[Place]:
        places: list[Place] = []
        with self._door:
            poll = select.poll()
            poll.register(self._door, select.POLLIN)
            while len(places) < self._ranks:
                if poll.poll(1000 * _LOOK_S):
                    places.append(_place_at(self._door.accept()[0]))
                elif (code := self._process.poll()) is not None:
                    said = (open(self.output, "rb").read() or b"").decode(errors="replace")  # noqa: SIM115
                    raise ChildProcessError(f"{self.program} exited with status {code} before its ranks began:\n{said}")
        return places


def _place_at(placeholder: socket.socket) -> Place:
    _, fds, _, _ = socket.recv_fds(placeholder, 1, 1, socket.MSG_CMSG_CLOEXEC)
    with placeholder.makefile("rb") as lines:
        given = json.loads(lines.readline())
    variables = {name: value for name, value in given.items() if os.environ.get(name) != value}
    return Place(variables | ({mpi.PMI_FD: str(fds[0])} if fds else {}), placeholder)
