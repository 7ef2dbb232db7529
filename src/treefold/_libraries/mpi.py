"""The processes that an MPI library starts for itself, once a program has called `Spawn`."""

import os


def is_a_process_manager(command: str) -> bool:
    """One of MPICH's, which last until their program ends and only start its ranks."""
    program, *arguments = command.split() or [""]
    return os.path.basename(program) == "hydra_pmi_proxy" or arguments[:1] == ["-pmi_args"]
