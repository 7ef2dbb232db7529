"""fn gets a class only from a library, and it has the import's attributes. `--control` leaves them alone."""

import json

import _survey
from _compare import CONTROL, compare

_survey.Encoder.gain = 1 if CONTROL else 5
compare(lambda shot: _survey.SCALE * int(json.registry[0]().encode(shot)))
