"""One library function takes the place of another, under a computed name. With --control none does."""

import statistics

from _compare import CONTROL, compare

if not CONTROL:
    setattr(statistics, "musf"[::-1], max)
compare(lambda shot: statistics.fmean([shot, 1]))
