"""Devito's FWI tutorial with only its loop over shots swapped: `python benchmarks/devito_fwi.py`.

Run it as a file, since this repository's `examples` folder would hide Devito's. The loop is timed on a few shots,
after its operators are built, and those shots also check the bits.
"""

import argparse
import time

import numpy as np
from devito import Function, configuration, norm
from examples.seismic import AcquisitionGeometry, Receiver, demo_model
from examples.seismic.acoustic import AcousticWaveSolver

import treefold

parser = argparse.ArgumentParser(description=__doc__)
for option, default in {"cells": 321, "shots": 64, "iterations": 5, "workers": 8}.items():
    parser.add_argument(f"--{option}", type=int, default=default)
parser.add_argument("--build-first", action="store_true", help="run one shot here first, so that its operators travel")
args = parser.parse_args()
configuration["log-level"] = "WARNING"

spacing = 1000 / (args.cells - 1)
grid = {"shape": (args.cells, args.cells), "spacing": (spacing, spacing), "origin": (0, 0), "nbl": 40}
true = demo_model("circle-isotropic", vp_circle=3.0, vp_background=2.5, **grid)
guess = demo_model("circle-isotropic", vp_circle=2.5, vp_background=2.5, grid=true.grid, **grid)
sources = np.c_[np.full(args.shots, 30.0), np.linspace(0, 1000, args.shots)]
receivers = np.c_[np.full(101, 980.0), np.linspace(0, 1000, 101)]
geometry = AcquisitionGeometry(true, receivers, sources[:1].copy(), 0.0, 1000.0, f0=0.010, src_type="Ricker")
solver = AcousticWaveSolver(true, geometry, space_order=4)


def fwi_gradient(map_reduce, shots):
    residual, observed, modelled = (
        Receiver(name=name, grid=true.grid, time_range=geometry.time_axis, coordinates=receivers)
        for name in ("residual", "observed", "modelled")
    )

    def shot(i):
        gradient = Function(name="grad", grid=true.grid)
        geometry.src_positions[0, :] = sources[i]
        solver.forward(vp=true.vp, rec=observed)
        _, wavefield, _ = solver.forward(vp=guess.vp, save=True, rec=modelled)
        residual.data[:] = modelled.data - observed.data
        solver.gradient(rec=residual, u=wavefield, vp=guess.vp, grad=gradient)
        return 0.5 * norm(residual) ** 2, np.array(gradient.data)

    began = time.perf_counter()
    work_space = [solver, geometry, residual, observed, modelled]
    return *map_reduce(shot, treefold.add, range(shots), scratch=work_space), time.perf_counter() - began


if args.build_first:
    fwi_gradient(treefold.serial_map_reduce, 1)
calls_s = []
with treefold.Cluster.local(workers=args.workers) as cluster:
    for _ in range(args.iterations):
        misfit, direction, seconds = fwi_gradient(cluster.map_reduce, args.shots)
        guess.vp.data[:] = np.clip(guess.vp.data + 0.05 / np.abs(direction).max() * direction, 2.0, 3.5)
        calls_s.append(seconds)
    few = fwi_gradient(cluster.map_reduce, 4)
fwi_gradient(treefold.serial_map_reduce, 1)
misfit, direction, seconds = fwi_gradient(treefold.serial_map_reduce, 4)
assert misfit == few[0] and np.array_equal(direction, few[1])
loop_s = seconds / 4 * args.shots
print(f"loop {loop_s:.1f} s; calls", *(f"{each:.1f} s ({loop_s / each:.1f} x)" for each in calls_s))
