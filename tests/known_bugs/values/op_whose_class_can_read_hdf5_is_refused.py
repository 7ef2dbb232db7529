"""`op` adds objects whose constructor can read HDF5, and opens no file. With --control the constructor cannot."""

import operator
import sys

import h5py

import treefold


class Image:
    def __init__(self, data=None, path=None):
        if path:
            with h5py.File(path, "r") as file:
                data = file["image"][:]
        self.data = data

    def __add__(self, other):
        return Image(self.data + other.data)


if "--control" in sys.argv:
    Image.__init__ = lambda self, data: setattr(self, "data", data)
assert treefold.map_reduce(Image, operator.add, range(12)).data == 66
