"""Least-squares migration under scipy.optimize: each shot's reflections stay on the nodes for all iterations."""

import dataclasses

import numpy as np
import survey
from acoustic import WORK_SPACE, Solver, misfit_and_gradient, solver_for
from scipy.optimize import minimize

import treefold

FREQUENCY = 0.010

parser = survey.option_parser(__doc__, can_resume=False)
parser.add_argument("--iterations", type=int, default=10)
options = parser.parse_args()
true, smooth = survey.read_velocity(options)
segy = options.out / "least_squares.sgy"
survey.write_survey(segy, true, FREQUENCY, options)


def without_the_direct_wave(shot):
    return dataclasses.replace(shot, traces=shot.traces - solver_for(smooth, shot).forward(smooth, shot, FREQUENCY))


if options.map_reduce is treefold.serial_map_reduce:
    reflections = [*map(without_the_direct_wave, survey.read_shots(segy))]
else:
    reflections = treefold.persist(without_the_direct_wave, survey.read_shots(segy), scratch=WORK_SPACE)

# The optimizer's unknowns are changes to the squared slowness, scaled up with depth and held at zero in the water.
scale = np.linspace(0, 1, true.shape[1]) * ~survey.is_water(true) / smooth**2
images = []
solver = solver_for(smooth, reflections[0], born=True, make=Solver)  # built once here, for all iterations


def change_at(x):
    return scale * x.reshape(smooth.shape)


def objective(x):
    change = change_at(x)

    def one_shot(shot):
        misfit, gradient = misfit_and_gradient(solver, smooth, shot, FREQUENCY, change)
        return misfit, treefold.Window(gradient, offset=(shot.columns.start, 0), shape=smooth.shape)

    misfit, gradient = options.map_reduce(one_shot, treefold.add, reflections, scratch=[solver])
    print(f"misfit {misfit!r}, gradient digest {survey.digest(gradient)}", flush=True)
    return misfit, (gradient * scale).ravel()


def keep_image(x):
    images.append(change_at(x) * smooth**2)


limit = {"maxiter": options.iterations}
minimize(objective, np.zeros(smooth.size), jac=True, method="L-BFGS-B", callback=keep_image, options=limit)
sections = [images[0], images[-1], (smooth / true) ** 2 - 1]  # The first step is a plain migration.
first, last = (np.corrcoef(image.ravel(), sections[-1].ravel())[0, 1] for image in sections[:2])
print(f"correlation with the truth {first:.2f} at first, {last:.2f} now; image digest {survey.digest(images[-1])}")
scaled = [section / np.percentile(np.abs(section), 99) for section in sections]
survey.save_picture(options.out / "least_squares.png", np.hstack(scaled), -1, 1)
