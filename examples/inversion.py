"""Full-waveform inversion under scipy.optimize: each call maps the shots over a changed model."""

import numpy as np
import survey
from acoustic import Solver, misfit_and_gradient, solver_for
from scipy.optimize import Bounds, minimize

import treefold

FREQUENCY = 0.004
SLOWEST, FASTEST = 1.0, 4.8

parser = survey.option_parser(__doc__)
parser.add_argument("--iterations", type=int, default=10)
options = parser.parse_args()
true, start = survey.read_velocity(options)
segy = options.out / "inversion.sgy"
survey.write_survey(segy, true, FREQUENCY, options)
shots = list(survey.read_shots(segy))
solver = solver_for(start, shots[0], make=Solver)  # built once here, since a cached one would be built in each call

# The optimizer's unknowns are changes to the velocity, scaled up with depth and held at zero in the water.
scale = np.linspace(0, 1, true.shape[1]) * ~survey.is_water(true)


def velocity_at(x):
    return start + scale * x.reshape(start.shape)


def objective(x):
    velocity = velocity_at(x)

    def one_shot(shot):
        misfit, gradient = misfit_and_gradient(solver, velocity, shot, FREQUENCY)
        return misfit, treefold.Window(gradient, offset=(shot.columns.start, 0), shape=velocity.shape)

    misfit, gradient = options.map_reduce(one_shot, treefold.add, shots, scratch=[solver])
    print(f"misfit {misfit!r}, gradient digest {survey.digest(gradient)}", flush=True)
    return misfit, (gradient * -2 / velocity**3 * scale).ravel()


# Above FASTEST the time step would be unstable.
bounds = Bounds(*(((limit - start) / np.maximum(scale, 0.01)).ravel() for limit in (SLOWEST, FASTEST)))
found = minimize(
    objective, np.zeros(start.size), jac=True, method="L-BFGS-B", bounds=bounds, options={"maxiter": options.iterations}
)
velocity = velocity_at(found.x)
errors = [1000 * np.sqrt(np.mean((model - true) ** 2)) for model in (start, velocity)]
print("rms error {:.0f} m/s at the start, {:.0f} m/s now;".format(*errors), "model digest", survey.digest(velocity))
survey.save_picture(options.out / "inversion.png", np.hstack([start, velocity, true]), true.min(), true.max())
