"""A `__setstate__` reads the global that holds its object, and gets the import's. `--control` leaves that alone."""

import _survey
from _compare import CONTROL, compare

_survey.BASE = _survey.Grid(1 if CONTROL else 4)
compare(lambda shot: _survey.BASE.ratio)
