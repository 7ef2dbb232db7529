"""With `on_error`, a job in which some items succeed gives their sum, however many others are bad.

Of 256 shots only 3 have arrived, and the others raise FileNotFoundError. In the control they raise ValueError.
It fails only now and then, on a busy machine.
"""

import sys
import warnings

import treefold

COUNT, ARRIVED = 256, range(20, 23)
ERROR = ValueError if "--control" in sys.argv else FileNotFoundError


def shot(item):
    if item not in ARRIVED:
        raise ERROR(f"no shot {item}")
    return 1


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    with treefold.Cluster.local(nodes=1, workers=2, memory="500MB") as cluster:
        try:
            for _ in range(3):
                got = cluster.map_reduce(shot, treefold.add, range(COUNT), on_error=lambda item, error: 0, timeout=75)
        except (OSError, treefold.JobError) as error:
            got = f"{type(error).__name__}: {error}"
    print(f"got {got}; expected {len(ARRIVED)}")
    sys.exit(got != len(ARRIVED))
