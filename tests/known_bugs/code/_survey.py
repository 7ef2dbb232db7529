"""A module of the user's, for the scripts here."""

import json


class Encoder(json.JSONEncoder):
    gain = 1

    def encode(self, value):
        return str(value * self.gain)


json.registry = [Encoder]  # as a library's base class may note its subclasses
SCALE = 1
