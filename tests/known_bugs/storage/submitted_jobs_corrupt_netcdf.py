"""Expected: jobs that are submitted together, each with a netCDF variable of its own as out=, store their results.

The script has one thread, and only waits while they run. A refusal at `submit` would do too. With --control it
waits for each job before it submits the next.
"""

import functools
import subprocess
import sys

import _storage_rig as rig
import netCDF4
import numpy as np

import treefold

SHAPE, NAMES, TRIALS = (1024, 1024), [f"angle{number}" for number in range(8)], 6


def migrate(angle, shot):
    return np.random.default_rng([angle, shot]).random(SHAPE, "f4")


FUNCTIONS = [functools.partial(migrate, angle) for angle in range(len(NAMES))]

if "--caller" in sys.argv:
    with netCDF4.Dataset("angles.nc", "w", format=sys.argv[-1]) as file, treefold.Cluster.local(1, 2, "2GB") as cluster:
        axes, jobs = [file.createDimension(name, size) for name, size in zip("xz", SHAPE, strict=False)], []
        for fn, variable in zip(FUNCTIONS, [file.createVariable(name, "f4", axes) for name in NAMES], strict=False):
            try:
                jobs.append(cluster.submit(fn, treefold.add, range(4), out=variable))
            except (TypeError, ValueError):
                [job.result() for job in jobs]
                cluster.map_reduce(fn, treefold.add, range(4), out=variable)
            if rig.CONTROL:
                [job.result() for job in jobs]
        [job.result() for job in jobs]
    sys.exit()


def problem_with(kind):
    for _ in range(TRIALS):
        caller = subprocess.run([sys.executable, *sys.argv, "--caller", kind], capture_output=True, text=True)
        if caller.returncode:
            return f"{kind}: the caller ended with {caller.returncode} {caller.stderr.strip().splitlines()[-2:]}"
        with netCDF4.Dataset("angles.nc") as file:
            wrong = sum(
                np.count_nonzero(np.asarray(file[name][:]) != each) for name, each in zip(NAMES, wanted, strict=False)
            )
        if wrong:
            return f"{kind}: all jobs succeeded, but {wrong:,} cells are wrong"


wanted = [treefold.serial_map_reduce(fn, treefold.add, range(4)) for fn in FUNCTIONS]
rig.verdict("; ".join(filter(None, map(problem_with, ["NETCDF3_64BIT_OFFSET", "NETCDF4"]))))
