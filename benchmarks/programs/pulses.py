"""Quantum control: the propagator of a spin chain. Pulses take many steps and pauses one. `op` does not commute."""

import functools

import numpy as np
from scipy.linalg import expm

SPINS = 6
X, Z = np.array([[0, 1], [1, 0]], complex), np.diag([1, -1]).astype(complex)


def on_spin(matrix, spin):
    return functools.reduce(np.kron, [matrix if k == spin else np.eye(2) for k in range(SPINS)])


def job():
    coupling = sum(on_spin(Z, k) @ on_spin(Z, k + 1) for k in range(SPINS - 1))
    drives = [on_spin(X, k) for k in range(SPINS)]

    def propagator(segment):
        steps = 1 + int(12 * segment["amplitude"])
        total = np.eye(2**SPINS)
        for phase in (np.arange(steps) + 0.5) / steps:
            drive = segment["amplitude"] * np.sin(np.pi * phase) ** 2 * drives[segment["spin"]]
            total = expm(-1j * (coupling + drive) * segment["duration"] / steps) @ total
        return total

    rng = np.random.default_rng(0)
    amplitudes = rng.exponential(1.0, 5000) * np.repeat(rng.random(50) < 0.35, 100)
    segments = [{"spin": int(rng.integers(SPINS)), "amplitude": a, "duration": rng.uniform(0.1, 1)} for a in amplitudes]
    return propagator, lambda earlier, later: later @ earlier, segments
