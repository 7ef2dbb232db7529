"""Engineering: a finite-element stiffness matrix. Elements near a crack take more work. Sparse matrices."""

import operator

import numpy as np
import scipy.sparse

SIDE = 200
CORNERS = np.array([(-1, -1), (1, -1), (1, 1), (-1, 1)])
RULES = {order: np.polynomial.legendre.leggauss(order) for order in (2, 8)}


def element_matrix(points):
    nodes, weights = RULES[8 if np.hypot(*(points.mean(axis=0) - 0.5)) < 0.2 else 2]
    matrix = np.zeros((4, 4))
    for s, s_weight in zip(nodes, weights, strict=True):
        for t, t_weight in zip(nodes, weights, strict=True):
            slopes = np.array([CORNERS[:, 0] * (1 + CORNERS[:, 1] * t), CORNERS[:, 1] * (1 + CORNERS[:, 0] * s)]) / 4
            jacobian = slopes @ points
            gradients = np.linalg.solve(jacobian, slopes)
            matrix += gradients.T @ gradients * np.linalg.det(jacobian) * s_weight * t_weight
    return matrix


def job():
    grid = np.arange((SIDE + 1) ** 2).reshape(SIDE + 1, SIDE + 1)
    elements = np.stack([grid[:-1, :-1], grid[1:, :-1], grid[1:, 1:], grid[:-1, 1:]], axis=-1).reshape(-1, 4)
    points = (np.indices(grid.shape).reshape(2, -1).T + np.random.default_rng(0).random((grid.size, 2)) / 4) / SIDE

    def assemble(patch):
        values = np.ravel([element_matrix(points[element]) for element in patch])
        rows, columns = np.repeat(patch, 4, axis=1).ravel(), np.tile(patch, 4).ravel()
        return scipy.sparse.csr_array((values, (rows, columns)), shape=(grid.size, grid.size))

    return assemble, operator.add, np.array_split(elements, 1500)
