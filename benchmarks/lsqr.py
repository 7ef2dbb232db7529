"""LSQR over one operator a shot, each built once: seconds an iteration, beside Dask with its workers pinned by hand.

    python -m benchmarks.lsqr kirchhoff      # PyLops, whose operators each compile their own kernels
    python -m benchmarks.lsqr superlu        # factors, which have no pickle

The math is a warm loop's time divided by the workers. Every way must give the loop's solution, to rounding.
"""

import argparse
import os
import statistics
import time
import warnings

import numpy as np
import scipy.sparse as sparse
import scipy.sparse.linalg as linalg
from distributed import Client, wait
from threadpoolctl import threadpool_limits

import treefold
from benchmarks.figures import spread

X, Z, T = np.arange(120) * 20.0, np.arange(60) * 20.0, np.arange(500) * 0.004
SIZE, GRID = X.size * Z.size, 260


def kirchhoff(shot):
    import pylops

    wavelet, _, centre = pylops.utils.wavelets.ricker(T[:41], f0=15)
    source, receivers = np.array([[100.0 + 40 * shot], [20.0]]), np.vstack([X[::2], np.full(60, 20.0)])
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        return pylops.waveeqprocessing.Kirchhoff(
            Z, X, T, source, receivers, 2000.0, wavelet, centre, mode="analytic", engine="numba"
        )


def superlu(shot):
    second = sparse.diags([1.0, -2, 1], [-1, 0, 1], shape=(GRID, GRID))
    shift = sparse.eye(GRID**2) * (0.05 + 0.01 * shot) * (1 + 0.1j)
    factors = linalg.splu((sparse.kronsum(second, second) + shift).tocsc())

    def solve(vector, how="N"):
        return factors.solve(np.pad(vector, (0, GRID**2 - SIZE)).astype(complex), how)[:SIZE].real

    return linalg.LinearOperator((SIZE, SIZE), solve, lambda data: solve(data, "T"), dtype=float)


def forward(operator, model):
    return operator.matvec(model)


def adjoint(operator, data):
    return operator.rmatvec(data)


def lsqr(model_all, migrate_all, shots, iterations):
    """The solution, and the median seconds of an iteration."""
    data, marks = np.concatenate(model_all(np.cos(np.arange(SIZE)))), []

    def matvec(model):
        marks.append(time.perf_counter())
        return np.concatenate(model_all(model))

    whole = linalg.LinearOperator((data.size, SIZE), matvec, lambda d: migrate_all(np.split(d, shots)), dtype=float)
    solution = linalg.lsqr(whole, data, iter_lim=iterations, atol=0, btol=0)[0]
    return solution, statistics.median(np.diff([*marks, time.perf_counter()]))


def in_a_loop(build, shots):
    operators = [*map(build, range(shots))]
    return lambda m: [forward(each, m) for each in operators], lambda parts: sum(map(adjoint, operators, parts))


def on_dask(client, build, shots):
    workers = sorted(client.nthreads())
    homes = [[workers[shot % len(workers)]] for shot in range(shots)]
    wait(operators := [client.submit(build, shot, workers=homes[shot]) for shot in range(shots)])

    def each(fn, arguments):
        rows = zip(operators, arguments, homes, strict=True)
        return client.gather([client.submit(fn, *row, workers=home, pure=False) for *row, home in rows])

    return lambda model: each(forward, [model] * shots), lambda parts: sum(each(adjoint, parts))


def on_treefold(cluster, build, shots):
    operators = cluster.persist(build, range(shots), live=True)
    return (
        lambda model: cluster.map_reduce(lambda each: [forward(each, model)], list.__add__, operators),
        lambda parts: cluster.map_reduce(lambda row: adjoint(*row), treefold.add, operators.zip(parts)),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("operator", choices=["kirchhoff", "superlu"])
    parser.add_argument("--shots", type=int, default=24)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--iterations", type=int, default=12)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    build, shots, workers = globals()[options.operator], options.shots, options.workers
    with (
        threadpool_limits(1),
        Client(n_workers=workers, threads_per_worker=1, dashboard_address=None, host="127.0.0.1") as client,
        treefold.Cluster.local(1, workers) as cluster,
    ):
        ways = {"loop": in_a_loop(build, shots), "Dask": on_dask(client, build, shots)}
        ways["treefold"] = on_treefold(cluster, build, shots)
        seconds = {name: [] for name in ways}
        for name in [*ways] * options.repeats:
            solution, iteration_s = lsqr(*ways[name], shots, options.iterations)
            if name == "loop":
                expected, iteration_s = solution, iteration_s / workers
            assert np.linalg.norm(solution - expected) <= 1e-3 * np.linalg.norm(expected), name
            seconds[name].append(1000 * iteration_s)
    print(f"{'math':10} {spread(math := seconds.pop('loop'))} ms an iteration")
    for name, times in seconds.items():
        print(
            f"{name:10} {spread(times)} ms, of which {statistics.median(times) - statistics.median(math):.0f} overhead"
        )


if __name__ == "__main__":
    main()
