"""EXPECTED: each rank's own number, or a refusal. The caller asks for it by a string. In the control, fn does."""

import operator
import sys

from mpi4py import MPI

import treefold

world, question = MPI.COMM_WORLD, operator.attrgetter("rank")
mine = question(world)


def ranks(shot):
    return world.gather(question(world) if "--control" in sys.argv else mine)


try:
    sys.exit(treefold.map_reduce(ranks, operator.add, [0], ranks_per_worker=2) != [0, 1])
except treefold.NotSerializable:
    sys.exit("--control" in sys.argv)
