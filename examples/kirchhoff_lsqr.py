"""Least-squares Kirchhoff migration with PyLops: each shot's operator is built once, and stays in its worker."""

import argparse
import operator
import warnings

import numpy as np
import pylops
from scipy.sparse.linalg import LinearOperator, lsqr

import treefold

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--shots", type=int, default=12)
parser.add_argument("--iterations", type=int, default=30)
options = parser.parse_args()
warnings.filterwarnings("ignore", category=FutureWarning)  # PyLops announces its new Kirchhoff operator.

x, z, t = np.arange(120) * 20.0, np.arange(60) * 20.0, np.arange(500) * 0.004
receivers = np.vstack([x[::2], np.full(60, 20.0)])
wavelet, _, centre = pylops.utils.wavelets.ricker(t[:41], f0=15)
reflectivity = np.zeros((x.size, z.size))
reflectivity[:, 20] = 1
reflectivity[np.arange(x.size), 35 + np.arange(x.size) // 10] = -1


def build(source_x):
    """It computes traveltime tables, and compiles its kernels when it is first applied."""
    source = np.array([[source_x], [20.0]])
    return pylops.waveeqprocessing.Kirchhoff(
        z, x, t, source, receivers, 2000.0, wavelet, centre, mode="analytic", engine="numba"
    )


shots = treefold.persist(build, np.linspace(200, 2200, options.shots), live=True)


def model(image):
    return np.concatenate(treefold.map_reduce(lambda shot: [shot.matvec(image)], operator.add, shots))


def migrate(data):
    return treefold.map_reduce(lambda row: row[0].rmatvec(row[1]), treefold.add, shots.zip(np.split(data, len(shots))))


data = model(reflectivity.ravel())
survey = LinearOperator((data.size, reflectivity.size), model, migrate, dtype=float)
for name, image in {"migration": migrate(data), "LSQR": lsqr(survey, data, iter_lim=options.iterations)[0]}.items():
    print(f"{name}: correlation with the truth {np.corrcoef(image, reflectivity.ravel())[0, 1]:.2f}")
