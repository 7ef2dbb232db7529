"""Reverse-time migration with Devito: one image from many shots."""

import operator

import numpy as np
import survey
from acoustic import WORK_SPACE, misfit_and_gradient, solver_for
from scipy.ndimage import laplace

import treefold

FREQUENCY = 0.010

options = survey.option_parser(__doc__).parse_args()
true, smooth = survey.read_velocity(options)
segy = options.out / "rtm.sgy"
survey.write_survey(segy, true, FREQUENCY, options)
model = treefold.stream(smooth)  # a shot begins once its own columns have reached its node


def migrate(shot):
    # The smooth model explains the direct wave, so what is left to migrate is the reflections.
    _, image = misfit_and_gradient(solver_for(model, shot), model, shot, FREQUENCY)
    return treefold.Window(image, offset=(shot.columns.start, 0), shape=model.shape)


print(f"migrating {segy}", flush=True)
image = options.map_reduce(migrate, operator.add, survey.read_shots(segy), scratch=WORK_SPACE)
print("image digest", survey.digest(image))

section = laplace(image) * np.arange(image.shape[1]) * ~survey.is_water(true)  # less backscatter, more at depth
clip = np.percentile(np.abs(section), 98)
survey.save_picture(options.out / "rtm.png", section, -clip, clip)
