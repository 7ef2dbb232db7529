"""Ways to `keep`, or to `sum`, `fn(*common, *row)` for each row of some columns. `share` prepares what is common."""

import operator

import numpy as np

import treefold
from benchmarks.systems import Site, on_dask
from testbed.cluster import BedCluster, connection
from testbed.driver import Driver, kept


class Loop:
    """The math alone."""

    def share(self, array):
        return array

    def keep(self, fn, common, *columns):
        return [fn(*common, *row) for row in zip(*columns, strict=True)]

    def sum(self, fn, common, *columns):
        return sum(fn(*common, *row) for row in zip(*columns, strict=True))


class Lists(Loop):
    """Each record goes to the caller and back."""

    def __init__(self, cluster):
        self.cluster = cluster

    def rows(self, first, *others):
        return first.zip(*others) if isinstance(first, treefold.Persisted) else [*zip(first, *others, strict=True)]

    def keep(self, fn, common, *columns):
        return [*self.cluster.imap(lambda row: fn(*common, *row), self.rows(*columns))]

    def sum(self, fn, common, *columns):
        return self.cluster.map_reduce(lambda row: fn(*common, *row), operator.add, self.rows(*columns))


class Persist(Lists):
    def keep(self, fn, common, *columns):
        return self.cluster.persist(lambda row: fn(*common, *row), self.rows(*columns))


class Dask:
    """Each shot prefers one node. Shared arrays are tasks, since Dask cannot compute scattered ones again."""

    def __init__(self, client, nodes):
        self.client, self.nodes = client, nodes

    def share(self, array):
        return self.client.submit(np.asarray, array, pure=False)

    def keep(self, fn, common, *columns):
        return [
            self._submit(at / len(columns[0]), fn, *common, *row) for at, row in enumerate(zip(*columns, strict=True))
        ]

    def sum(self, fn, common, *columns):
        parts = self.keep(fn, common, *columns)
        while len(parts) > 1:
            parts = [self._submit(at / len(parts), add, *parts[at : at + 8]) for at in range(0, len(parts), 8)]
        return parts[0].result()

    def _submit(self, place, fn, *arguments):
        node = f"n{int(place * self.nodes)}"
        return self.client.submit(fn, *arguments, workers=[node], allow_other_workers=True, pure=False)


def add(*parts):
    return sum(parts)


def start(way: str, site: Site, nodes: int) -> Driver:
    """A cluster on the site, whose driver has the way in `kept()`."""
    if way == "dask":
        scheduler = on_dask.start_cluster(site, [0] + [1] * nodes, "--no-nanny", "--memory-limit", 0)
        (driver := site.driver()).run(lambda: kept().update(way=Dask(on_dask.join_cluster(scheduler, nodes), nodes)))
        return driver
    driver = BedCluster(site.bed, site.scratch, memory="4GB", env=site.env).driver
    driver.run(lambda: kept().update(way={"persist": Persist, "lists": Lists}[way](connection())))
    return driver
