"""Iterations of a 3-D TTI inversion on Devito, with shots in a SEG-Y file, beside Dask with a cached solver.

The ways take turns in each iteration, and all must give the loop's gradient. The figures are seconds, after two calls
that warm the workers. The ideal is the warm loop's time divided by the number of workers.
"""

import argparse
import contextlib
import functools
import importlib
import math
import tempfile
import time

import numpy as np
import segyio
from devito import configuration
from examples.seismic import AcquisitionGeometry, SeismicModel
from examples.seismic.tti import AnisotropicWaveSolver

import treefold
from benchmarks.figures import positive, spread

WAYS = ("dask", "live", "prebuilt", "checkpoint")
SHAPE, RECEIVERS, WARMING_CALLS = (40, 40, 30), 100, 2
SOURCES = [(x, y, 20) for x in (100, 300, 500, 700) for y in (150, 400, 650)]
configuration["log-level"] = "ERROR"


def build():
    depth, line = np.ones(SHAPE, "f4") * np.linspace(0, 1, SHAPE[2], dtype="f4"), np.linspace(20, 760, 10)
    tilt = {"epsilon": 0.2 * depth, "delta": 0.1 * depth, "theta": 0.5 * depth, "phi": 0.3 * depth}
    model = SeismicModel((0, 0, 0), (20.0,) * 3, SHAPE, 4, np.full(SHAPE, 3.2, "f4"), nbl=8, bcs="damp", dt=1.8, **tilt)
    receivers = np.array([(x, y, 20) for x in line for y in line])
    geometry = AcquisitionGeometry(model, receivers, np.zeros((1, 3)), 0, 420, f0=0.012, src_type="Ricker")
    return AnisotropicWaveSolver(model, geometry, space_order=4)


cached_solver = functools.cache(build)


def shoot(solver, velocity, shot):
    solver.model.update("vp", velocity)
    (source := solver.geometry.src).coordinates.data[0] = SOURCES[shot]
    return solver.forward(src=source, save=True)


def gradient(solver, velocity, path, shot):
    record, u, v, _ = shoot(solver, velocity, shot)
    with segyio.open(path, ignore_geometry=True) as file:
        record.data[:] -= file.trace.raw[RECEIVERS * shot : RECEIVERS * (shot + 1)].T
    return np.array(solver.jacobian_adjoint(record, u, v)[0].data[8:-8, 8:-8, 8:-8])


def gradient_with_the_cached_solver(velocity, path, shot):
    return gradient(cached_solver(), velocity, path, shot)


def start(way, stack, workers, solver, folder, shots):
    """Gives the function from a velocity to its gradient."""
    path = f"{folder}/shots.sgy"
    if way == "dask":
        from distributed import Client

        options = {"threads_per_worker": 1, "dashboard_address": None, "host": "127.0.0.1"}
        client = stack.enter_context(Client(n_workers=workers, **options))
        names = sorted(client.nthreads())

        def submit(velocity, shot):
            return client.submit(gradient_with_the_cached_solver, velocity, path, shot, workers=names[shot % workers])

        return lambda velocity: sum(client.gather([submit(velocity, shot) for shot in shots]))
    cluster = stack.enter_context(treefold.Cluster.local(1, workers))
    stack.callback(lambda: print(f"\n{way}: {cluster.last_report}"))
    if way == "live":  # The shots that a worker builds share one solver.
        solvers = cluster.persist(lambda shot: (cached_solver(), shot), shots, live=True, scratch=[cached_solver])
        return lambda velocity: cluster.map_reduce(
            lambda row: gradient(row[0], velocity, path, row[1]), np.add, solvers, scratch=[solvers]
        )
    fn, options = functools.partial(gradient, solver), {"scratch": [solver]}
    options |= {"checkpoint": f"{folder}/saved"} if way == "checkpoint" else {}
    return lambda velocity: cluster.map_reduce(functools.partial(fn, velocity, path), np.add, shots, **options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ways", nargs="*", default=WAYS, help=f"any of {', '.join(WAYS)}")
    parser.add_argument("--workers", type=positive, default=4)
    parser.add_argument("--shots", type=int, choices=range(1, len(SOURCES) + 1), default=len(SOURCES))
    parser.add_argument("--iterations", type=positive, default=3)
    args = parser.parse_args()
    if unknown := {*args.ways} - {*WAYS}:
        parser.error(f"there is no way named {min(unknown)}")
    solver, shots = build(), range(args.shots)
    velocity = (np.ones(SHAPE) * np.linspace(2, 2.8, SHAPE[2])).astype("f4")
    (true := velocity.copy())[14:26, 14:26, 8:15] += 0.25
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        traces = np.vstack([np.array(shoot(solver, true, shot)[0].data.T) for shot in shots])
        segyio.tools.from_array2D(path := f"{folder}/shots.sgy", np.ascontiguousarray(traces), format=5)
        ways = {"loop": lambda velocity: sum(gradient(solver, velocity, path, shot) for shot in shots)}
        ways |= {way: start(way, stack, args.workers, solver, folder, shots) for way in args.ways}
        seconds = {way: [] for way in ways}
        for _ in range(WARMING_CALLS + args.iterations):
            found = {}
            for way, evaluate in ways.items():
                began, found[way] = time.perf_counter(), evaluate(velocity)
                seconds[way].append(time.perf_counter() - began)
                print(f"{way:<11} {seconds[way][-1]:6.2f}", flush=True)
                largest = abs(found["loop"]).max()
                np.testing.assert_allclose(found[way], found["loop"], atol=1e-4 * largest)
            velocity = velocity + 0.02 * found["loop"] / largest
        seconds["ideal"] = [each * math.ceil(args.shots / args.workers) / args.shots for each in seconds["loop"]]
        for way, times in seconds.items():
            print(f"{way:<11} first {times[0]:6.2f}  then {spread(times[WARMING_CALLS:])}")


if __name__ == "__main__":
    importlib.import_module("benchmarks.devito_iterations").main()  # Dask's workers keep only a module's cache.
