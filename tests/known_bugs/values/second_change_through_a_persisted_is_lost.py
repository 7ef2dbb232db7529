"""Once an object has changed, a `Persisted` gives copies of its old state. With --control it is fetched only once."""

import sys

import treefold


class Shot:
    gain = 1


def program(keep):
    shots = [Shot(), Shot()]
    rows = keep(shots)
    rows = list(rows) if "--control" in sys.argv else rows
    for _ in range(2):
        rows[0].gain += 1
    return shots[0].gain


got, wanted = program(lambda shots: treefold.persist(lambda shot: shot, shots)), program(list)
print(f"got {got}, and the loop gives {wanted}")
sys.exit(got != wanted)
