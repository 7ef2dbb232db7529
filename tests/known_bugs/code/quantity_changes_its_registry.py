"""A captured quantity leaves its registry on the way to a worker. It needs pint."""

import contextlib
import operator
import sys

import pint

import treefold

units = pint.get_application_registry() if "--control" in sys.argv else pint.UnitRegistry()
speed = 3 * units.km / units.s
with treefold.Cluster.local(workers=2) as cluster, contextlib.suppress(treefold.NotSerializable):
    assert cluster.map_reduce(lambda time: (speed * time * units.s).magnitude, operator.add, range(4)) == 18
