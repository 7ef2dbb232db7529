"""obspy's `TauPyModel` renumbers its layers in place for a new source depth, so a query ends with ImpureFunction.

It needs obspy. `--control` lists the model in `scratch=`.
"""

import operator
import sys

from obspy.taup import TauPyModel

import treefold

model = TauPyModel()


def arrival(distance):
    return [model.get_travel_times(10, distance, ["P"])[0].time]


if __name__ == "__main__":
    options = {"scratch": [model]} if "--control" in sys.argv else {}
    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(arrival, operator.add, [30, 40], **options) == arrival(30) + arrival(40)
