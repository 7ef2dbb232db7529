"""2-D acoustic waves with Devito. Lengths are in m, times in ms, velocities in km/s and frequencies in kHz."""

import functools
from dataclasses import dataclass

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

configuration["log-level"] = "WARNING"

SPACING = 20.0
STEP = 2.0
DEPTH = 40.0  # of sources and receivers
BORDER = 40  # cells that absorb outgoing waves
SNAPSHOT_EVERY = 4


@dataclass
class Shot:
    source_x: float
    receiver_x: np.ndarray
    traces: np.ndarray
    """(samples, receivers)"""

    @property
    def columns(self):
        """The part of the model that lies under the receivers."""
        return slice(round(self.receiver_x[0] / SPACING), round(self.receiver_x[-1] / SPACING) + 1)


class Solver:
    def __init__(self, shape, samples, receivers, born):
        """With `born`, it records only the waves that `self.change` scatters, to first order."""
        self.samples = samples
        padded = tuple(cells + 2 * BORDER for cells in shape)
        grid = Grid(padded, extent=[SPACING * (cells - 1) for cells in padded], origin=[-SPACING * BORDER] * 2)
        self.m, self.gradient, damping = (Function(name=name, grid=grid) for name in ("m", "gradient", "damping"))
        damping.data[:] = 0.008 * np.pad(np.zeros(shape), BORDER, "linear_ramp", end_values=1) ** 2
        self.u = u = TimeFunction(name="u", grid=grid, time_order=2, space_order=8)
        sometimes = ConditionalDimension("sometimes", parent=grid.time_dim, factor=SNAPSHOT_EVERY)
        saved = TimeFunction(name="saved", grid=grid, save=samples // SNAPSHOT_EVERY + 1, time_dim=sometimes)
        self.source = SparseTimeFunction(name="source", grid=grid, npoint=1, nt=samples)
        self.receivers = SparseTimeFunction(name="receivers", grid=grid, npoint=receivers, nt=samples)

        wave, scale = self.m * u.dt2 - u.laplace, grid.time_dim.spacing**2 / self.m
        self.recorded, scattering = u, []
        if born:
            self.change = Function(name="change", grid=grid)
            self.recorded = du = TimeFunction(name="du", grid=grid, time_order=2, space_order=8)
            scattered = self.m * du.dt2 - du.laplace + damping * du.dt + self.change * u.dt2
            scattering = [Eq(du.forward, solve(scattered, du.forward))]
        self._forward = Operator(
            [
                Eq(u.forward, solve(wave + damping * u.dt, u.forward)),
                self.source.inject(u.forward, self.source * scale),
                *scattering,
                self.receivers.interpolate(self.recorded),
                Eq(saved, u.dt2),
            ]
        )
        self._backward = Operator(
            [
                Eq(u.backward, solve(wave + damping * u.dt.T, u.backward)),
                self.receivers.inject(u.backward, self.receivers * scale),
                Inc(self.gradient, -SNAPSHOT_EVERY * saved * u),
            ]
        )

    def forward(self, velocity, shot, frequency):
        left = shot.receiver_x[0]
        self.m.data[:] = np.pad(velocity[shot.columns], BORDER, "edge") ** -2
        self.source.coordinates.data[:] = shot.source_x - left, DEPTH
        self.source.data[:, 0] = ricker(frequency, self.samples)
        self.receivers.coordinates.data[:, 0] = shot.receiver_x - left
        self.receivers.coordinates.data[:, 1] = DEPTH
        self._run(self._forward)
        return np.array(self.receivers.data)

    def backward(self, residual):
        """Correlates the residual's wavefield with that of the last `forward`."""
        self.receivers.data[:] = residual
        self.gradient.data[:] = 0
        self._run(self._backward)
        return np.array(self.gradient.data[BORDER:-BORDER, BORDER:-BORDER])

    def _run(self, operator):
        self.u.data[:] = self.recorded.data[:] = 0
        operator.apply(dt=STEP, time_m=0, time_M=self.samples - 1)


def ricker(frequency, samples):
    phase = (np.pi * frequency * (STEP * np.arange(samples) - 1.2 / frequency)) ** 2
    return (1 - 2 * phase) * np.exp(-phase)


cached_solver = functools.cache(Solver)  # building one takes seconds, so each worker does so once in a call
WORK_SPACE = [cached_solver]  # every shot overwrites a solver's fields before it reads them


def solver_for(velocity, shot, born=False, make=cached_solver):
    """It serves all shots of a survey. A script of many calls passes `make=Solver`, and captures what it gets."""
    return make(velocity[shot.columns].shape, *shot.traces.shape, born)


def misfit_and_gradient(solver, velocity, shot, frequency, change=None):
    """Half the squared residual, and its gradient with respect to squared slowness in `shot.columns`.

    With a `change` to the squared slowness, the traces are set against the waves that it scatters.
    """
    if change is not None:
        solver.change.data[:] = np.pad(change[shot.columns], BORDER)
    residual = solver.forward(velocity, shot, frequency) - shot.traces
    return 0.5 * float(np.sum(residual.astype(np.float64) ** 2)), solver.backward(residual)
