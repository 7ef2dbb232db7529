"""A module of the user's, for the scripts here."""

import json

import numpy as np


class Grid:
    def __init__(self, spacing):
        self.spacing, self.ratio = spacing, 1

    def __setstate__(self, state):
        vars(self).update(state, ratio=state["spacing"] / vars(BASE)["spacing"])


class Encoder(json.JSONEncoder):
    gain = 1

    def encode(self, value):
        return str(value * self.gain)


json.registry = [Encoder]  # as a library's base class may note its subclasses
BASE, SPEEDS = Grid(1), np.ones(1)
