"""A library's inner function was replaced by another of a library's, not by `=`. `--control` leaves it alone."""

import statistics

from _compare import CONTROL, compare

if not CONTROL:
    vars(statistics)["fsum"] = max
compare(lambda shot: statistics.fmean([shot, 2.0]))
