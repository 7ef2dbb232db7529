"""The survey on Open MPI, tuned as in `benchmarks.systems.on_mpi`. Ranks take the shots in turn.

With slabs, a thread of each node's leader broadcasts the model from the end at which the shots begin, and a rank waits
only for the slabs of its next shot.
"""

import sys
import threading
import time

import numpy as np

from benchmarks.apertures.survey import image_shape
from benchmarks.systems import set_runner
from testbed.driver import serve

SLABS = 64


class InSlabs:
    def __init__(self, model, have_come):
        self._model, self._have_come, self.shape = model, have_come, model.shape
        self.edges = np.arange(SLABS + 1) * len(model) // SLABS

    def slabs_of(self, rows):
        return range(self.edges.searchsorted(rows.start, "right") - 1, self.edges.searchsorted(rows.stop))

    def __len__(self):
        return len(self._model)

    def __getitem__(self, box):
        slabs = self.slabs_of(box[0] if isinstance(box, tuple) else box)
        while not self._have_come[slabs.start : slabs.stop].all():
            time.sleep(0.003)
        return self._model[box]

    def __array__(self, dtype=None, copy=None):
        return self[0 : len(self)]


def main(model_bytes, calls):
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    node = world.Split_type(MPI.COMM_TYPE_SHARED)
    leaders = world.Split(0 if node.rank == 0 else MPI.UNDEFINED)
    window = MPI.Win.Allocate_shared((SLABS + model_bytes) * (node.rank == 0), comm=node)
    shared = np.frombuffer(window.Shared_query(0)[0], np.uint8)
    shared[:] = 0  # Room for the model is set aside beforehand, as a long-running MPI program would.
    have_come, room = shared[:SLABS], shared[SLABS:].view(np.float32)

    def broadcast(survey, model, in_slabs):
        if not in_slabs:
            leaders.Bcast(model)
            have_come[:] = 1
            return
        cut = InSlabs(model, have_come)
        needed = (slab for shot in range(survey.shots) for slab in cut.slabs_of(survey.box(model.shape, shot)[0]))
        for slab in dict.fromkeys([*(needed if survey.kernel == "box" else ()), *range(SLABS)]):
            leaders.Bcast(model[cut.edges[slab] : cut.edges[slab + 1]])
            have_come[slab] = 1

    def drive(survey, model, way):
        for rank in range(1, world.size):
            world.send((survey, model.shape, way == "mpi-slabs"), rank)
        broadcast(survey, model, way == "mpi-slabs")
        leaders.Reduce(MPI.IN_PLACE, image := np.zeros(image_shape(model.shape), np.float32))
        return image

    def work(survey, shape, in_slabs):
        model, image = room[: np.prod(shape)].reshape(shape), np.zeros(image_shape(shape), np.float32)
        if node.rank == 0:
            (receiving := threading.Thread(target=broadcast, args=(survey, model, in_slabs))).start()
        for shot in range(world.rank - 1, survey.shots, world.size - 1):
            if survey.is_dense:
                image += survey.migrate(InSlabs(model, have_come), shot)
            else:
                image[survey.box(shape, shot)] += survey.patch(InSlabs(model, have_come), shot)
        node.Reduce(*((MPI.IN_PLACE, image) if node.rank == 0 else (image, None)))
        if node.rank == 0:
            receiving.join()
            have_come[:] = 0
            leaders.Reduce(image, None)

    world.Barrier()
    if world.rank == 0:
        set_runner(drive)
        serve(calls)
    while True:  # until the test bed is torn down
        while not world.Iprobe(source=0):
            time.sleep(0.002)  # don't spin between jobs
        work(*world.recv(source=0))


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2])
