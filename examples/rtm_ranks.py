"""3-D reverse-time migration with Devito, in which each shot is split over several MPI ranks.

python examples/rtm_ranks.py --ranks 4
mpiexec -n 8 python examples/rtm_ranks.py --ranks 4 --by-hand        # the same with comm.Split, and no treefold
"""

import argparse
import atexit
import functools
import hashlib
import time

import numpy as np
from devito import (
    ConditionalDimension,
    Eq,
    Function,
    Grid,
    Inc,
    Operator,
    SparseTimeFunction,
    TimeFunction,
    configuration,
    solve,
)
from mpi4py import MPI

import treefold

configuration["mpi"], configuration["log-level"] = True, "ERROR"

SPACING, STEP, FREQUENCY = 20.0, 2.0, 0.012  # m, ms and kHz
BORDER = 8  # cells that absorb outgoing waves
SNAPSHOT_EVERY = 4
RECEIVERS = 12  # along each side


class Solver:
    """Each rank has a part of every field. All ranks make the same calls."""

    def __init__(self, cells, samples, comm):
        self.side = SPACING * (cells - 1)
        grid = Grid((cells,) * 3, extent=(self.side,) * 3, comm=comm)
        self.m, self.image, damping = (Function(name=name, grid=grid) for name in ("m", "image", "damping"))
        damping.data[:] = 0.03 * np.pad(np.zeros((cells - 2 * BORDER,) * 3), BORDER, "linear_ramp", end_values=1) ** 2
        self.u = u = TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
        sometimes = ConditionalDimension("sometimes", parent=grid.time_dim, factor=SNAPSHOT_EVERY)
        saved = TimeFunction(name="saved", grid=grid, save=samples // SNAPSHOT_EVERY + 1, time_dim=sometimes)
        self.source = SparseTimeFunction(name="source", grid=grid, npoint=1, nt=samples)
        phase = (np.pi * FREQUENCY * (STEP * np.arange(samples) - 1.2 / FREQUENCY)) ** 2
        self.source.data[:] = ((1 - 2 * phase) * np.exp(-phase))[:, None]
        self.traces = SparseTimeFunction(name="traces", grid=grid, npoint=RECEIVERS**2, nt=samples)
        along = np.linspace(0, 1, RECEIVERS)
        self.traces.coordinates.data[:] = np.array([self.point(x, y) for x in along for y in along])

        wave, scale = self.m * u.dt2 - u.laplace, grid.time_dim.spacing**2 / self.m
        forward, backward = solve(wave + damping * u.dt, u.forward), solve(wave + damping * u.dt.T, u.backward)
        shooting = [Eq(u.forward, forward), self.source.inject(u.forward, self.source * scale)]
        self.forward = Operator([*shooting, self.traces.interpolate(u), Eq(saved, u.dt2)])
        self.backward = Operator(
            [Eq(u.backward, backward), self.traces.inject(u.backward, self.traces * scale), Inc(self.image, saved * u)]
        )

    def point(self, x, y):
        """At the surface, for fractions of the survey's sides."""
        edge = SPACING * BORDER
        return edge + x * (self.side - 2 * edge), edge + y * (self.side - 2 * edge), edge

    def run(self, operator, velocity, samples):
        self.m.data[:] = velocity**-2
        self.u.data[:] = self.traces.data[samples:] = 0
        operator.apply(dt=STEP, time_m=0, time_M=samples - 1)

    def migrate(self, true, smooth, shot):
        """The image on rank 0, and None on the others. The shot's traces are modelled in the `true` velocity."""
        x, y, samples = shot
        self.source.coordinates.data[:] = np.array([self.point(x, y)])
        self.run(self.forward, true, samples)
        recorded = np.array(self.traces.data)
        self.run(self.forward, smooth, samples)
        self.traces.data.view(np.ndarray)[:] -= recorded
        self.image.data[:] = 0
        self.run(self.backward, smooth, samples)
        return self.image.data_gather(rank=0)


@functools.cache  # Building one takes seconds, so each rank keeps its own.
def solver_for(cells, samples):
    return Solver(cells, samples, MPI.COMM_WORLD)


def with_treefold(options, true, smooth, shots):
    def migrate(shot):
        return solver_for(options.cells, options.samples).migrate(true, smooth, shot)

    for _ in range(options.calls):
        yield treefold.map_reduce(migrate, treefold.add, shots, ranks_per_worker=options.ranks, scratch=[solver_for])


def by_hand(options, true, smooth, shots):
    if not MPI.Is_initialized():  # Devito has told mpi4py to leave that to it.
        MPI.Init()
        atexit.register(MPI.Finalize)
    world = MPI.COMM_WORLD
    group, groups = world.rank // options.ranks, world.size // options.ranks
    solver, firsts = Solver(options.cells, options.samples, world.Split(group)), world.Split(world.rank % options.ranks)
    for _ in range(options.calls):
        images = [solver.migrate(true, smooth, shot) for shot in shots[group::groups]]
        yield None if world.rank % options.ranks else firsts.reduce(sum(images))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ranks", type=int, default=4, help="for each shot")
    parser.add_argument("--shots", type=int, default=8)
    parser.add_argument("--cells", type=int, default=96, help="along each side")
    parser.add_argument("--samples", type=int, default=400, help="of the longest shot")
    parser.add_argument("--uneven", action="store_true", help="draw each shot's length, from a tenth of that up")
    parser.add_argument("--calls", type=int, default=1, help="how often to migrate")
    parser.add_argument("--by-hand", action="store_true")
    options = parser.parse_args()

    smooth = np.full((options.cells,) * 3, 2.0, np.float32)  # km/s
    true = smooth.copy()
    true[..., options.cells // 3 :] = 2.5
    random = np.random.default_rng(0)
    places = random.random((options.shots, 2))
    lengths = options.samples * 0.1 ** (random.random(options.shots) * options.uneven)
    shots = [(float(x), float(y), int(length)) for (x, y), length in zip(places, lengths, strict=True)]

    began = time.perf_counter()
    for image in (by_hand if options.by_hand else with_treefold)(options, true, smooth, shots):
        if image is not None:
            seconds, digest = time.perf_counter() - began, hashlib.sha256(image).hexdigest()[:16]
            print(f"{seconds:.3f} s, image {digest} of norm {np.linalg.norm(image):.6g}", flush=True)
        began = time.perf_counter()


if __name__ == "__main__":
    main()
