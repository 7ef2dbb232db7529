"""mpi4py on Open MPI, told to pipeline Bcast and Reduce along a chain. Each rank maps an equal block of items.

leaders-pipeline  Bcast to one leader a node, into shared memory; Reduce inside each node, then among the leaders.
flat-pipeline     Bcast and Reduce over all ranks.
"""

import shlex
import sys
import sysconfig
import time

import numpy as np

from benchmarks.systems import Setup, Site, set_runner
from testbed.driver import serve

VARIANTS = ("leaders-pipeline", "flat-pipeline")
SEGMENT_BYTES = 32768


def start(setup: Setup):
    return mpirun(setup.site, setup.nodes, setup.workers, __name__, setup.variant, setup.job.model_bytes)


def mpirun(site: Site, nodes: int, workers: int, module: str, *arguments):
    bed = site.bed
    cases = [
        f'{bed.hostname(i)}) exec {shlex.join(bed.command(i, ["sh", "-c"], from_inside=True))} "$*";;'
        for i in range(1, bed.hosts)
    ]
    agent = site.scratch / "agent"  # stands in for ssh
    agent.write_text("\n".join(["#!/bin/sh", "host=$1; shift", "case $host in", *cases, "esac", ""]))
    agent.chmod(0o755)

    settings = {"pml": "ob1", "btl": "self,sm,tcp", "btl_tcp_if_include": "eth0", "osc": "sm"}
    settings["mpi_yield_when_idle"] = 1  # the simulated nodes share their cores
    settings.update(coll="^han,ucc", coll_tuned_use_dynamic_rules=1)
    for collective in ("bcast", "reduce"):
        settings[f"coll_tuned_{collective}_algorithm"] = "pipeline"
        settings[f"coll_tuned_{collective}_algorithm_segmentsize"] = SEGMENT_BYTES
    slots = [f"{bed.hostname(i)}:{workers if i else 1}" for i in range(bed.hosts)]
    argv = [f"{sysconfig.get_path('scripts')}/mpirun", "--allow-run-as-root", "--bind-to", "none"]
    argv += ["--host", ",".join(slots), "-n", 1 + nodes * workers]
    argv += ["--prtemca", "plm_ssh_agent", agent, "--prtemca", "plm_ssh_no_tree_spawn", 1]
    argv += [word for name, value in settings.items() for word in ("--mca", name, value)]
    return site.driver(program=[*argv, sys.executable, "-m", module, *arguments])


def main(variant, model_bytes, calls):
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    node = world.Split_type(MPI.COMM_TYPE_SHARED)
    leaders = world.Split(0 if node.rank == 0 else MPI.UNDEFINED)
    two_level = variant.startswith("leaders")

    # Room for the model is set aside beforehand, as a long-running MPI program would.
    if world.rank == 0:
        assert node.size == 1, "the driver shares memory with workers"
    elif two_level:
        window = MPI.Win.Allocate_shared(model_bytes if node.rank == 0 else 0, comm=node)
        room = np.frombuffer(window.Shared_query(0)[0], dtype=np.float32)
        room[:] = 0
    else:
        room = np.ones(model_bytes // 4, dtype=np.float32)

    def reduce_to_first(comm, partial):
        if comm.rank == 0:
            comm.Reduce(MPI.IN_PLACE, partial)
        else:
            comm.Reduce(partial, None)

    def drive(job, model):
        for rank in range(1, world.size):
            world.send(job, rank)
        comm = leaders if two_level else world
        comm.Bcast(model)
        result = np.empty(job.result_bytes // 4, dtype=np.float32)
        comm.Reduce(np.zeros_like(result), result)
        return result

    def work(job):
        model = room[: job.model_bytes // 4]
        if two_level:
            if node.rank == 0:
                leaders.Bcast(model)
            window.Fence()
        else:
            world.Bcast(model)
        partial = job.accumulate(model, job.block(world.rank - 1, world.size - 1))
        reduce_to_first(node if two_level else world, partial)
        if two_level and node.rank == 0:
            reduce_to_first(leaders, partial)

    if world.rank == 0:
        set_runner(drive)
        serve(calls)
    while True:  # until the test bed is torn down
        while not world.Iprobe(source=0):
            time.sleep(0.002)  # don't spin between jobs
        work(world.recv(source=0))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), sys.argv[3])
