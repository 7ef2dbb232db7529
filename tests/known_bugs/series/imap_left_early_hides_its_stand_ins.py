"""Expected: each value of `on_error` that an `imap` has yielded is listed by a warning or in `bad_items`, also if the
loop then breaks.

The loop takes the first 100 of 5,000 values, of which three are stand-ins. With --control it takes all.
"""

import time
import warnings

from _series_rig import CONTROL, Rig, verdict

import treefold

BAD = [7, 47, 87]


def misfit(shot):
    time.sleep(0.002)
    if shot in BAD:
        raise ValueError("a corrupt record")
    return 1.0


with Rig(2) as rig, rig.limit(200, "the loop had not ended"), warnings.catch_warnings(record=True) as caught:
    warnings.simplefilter("always", UserWarning)
    values = []
    for value in treefold.imap(misfit, range(5000), on_error=lambda shot, error: 0.0, cluster=rig.cluster):
        values.append(value)
        if len(values) == 100 and not CONTROL:
            break
    listed = sorted(treefold.last_report().bad_items)
    time.sleep(2)
is_warned = any(all(str(shot) in str(each.message) for shot in BAD) for each in caught)
verdict(
    listed == BAD or is_warned,
    f"the loop took {values.count(0.0)} stand-ins; bad_items has {listed}, and there are {len(caught)} warnings",
)
