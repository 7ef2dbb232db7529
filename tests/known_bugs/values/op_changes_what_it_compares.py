"""`op` gets a copy of an object that it changes, and so does not find it in a list. With --control it changes none."""

import functools
import sys

import treefold

CONTROL = "--control" in sys.argv


class Shot:
    def __init__(self, fold):
        self.fold = [fold]


def program(run):
    shots = [Shot(1) for _ in range(8)]
    dead = [shots[2]]

    def live_fold(shot, others):
        return 0 if shot in others else shot.fold[0]

    def op(total, shot):
        fold = live_fold(total, dead) + live_fold(shot, dead)
        if CONTROL:
            return Shot(fold)
        total.fold[0] = fold
        return Shot(fold)

    return run(lambda shot: shot, op, shots).fold


try:
    got = program(treefold.map_reduce)
except treefold.ImpureFunction as error:
    print("refused:", error)
    sys.exit(CONTROL)
wanted = program(lambda fn, op, items: functools.reduce(op, map(fn, items)))
print(f"got {got}, and the loop gives {wanted}")
sys.exit(int(got != wanted))
