"""A `__setstate__` passes on the global that holds its object, which is the import's. `--control` leaves it alone."""

import _survey
from _compare import CONTROL, compare

_survey.BASE = _survey.Grid(1 if CONTROL else 4)
compare(lambda shot: _survey.BASE.ratio)
