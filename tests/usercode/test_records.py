"""Items that share records or one large object."""

import operator

import numpy as np
import pytest

import treefold
from treefold._options import with_defaults
from treefold._shipping.call.packed_job import PackedJob


def broadcast_bytes(items, fn=id):
    job = PackedJob(fn, max, items, with_defaults({}), is_submitted=False, workers=2)
    return sum(job.buffer_sizes)


def records(count):
    return [np.full(5_000_000 // count, float(i)) for i in range(count)]


ORDERS = {
    "by band": lambda found: [(band, each) for band in (1, 2) for each in found],
    "by record": lambda found: [(band, each) for each in found for band in (1, 2)],
}


@pytest.mark.parametrize("count", [20, 2000])
@pytest.mark.parametrize("order", ORDERS)
def test_records_that_are_used_twice_are_sent_once(cluster, order, count):
    items = ORDERS[order](records(count))
    assert broadcast_bytes(items) < 44e6
    expected = sum(band * each[-1] for band, each in items)
    assert cluster.map_reduce(lambda item: item[0] * item[1][-1], operator.add, items) == expected


def test_read_only_tiles_with_halos_stream_and_windows_that_mostly_overlap_do_not():
    data = np.zeros(5_000_000)
    data.flags.writeable = False
    assert broadcast_bytes([data[at : at + 60_000] for at in range(0, len(data), 50_000)]) < 1e6
    assert broadcast_bytes([data[at : at + 10**6] for at in range(0, len(data), 50_000)]) >= data.nbytes


@pytest.mark.parametrize("count", [20, 2000])
@pytest.mark.parametrize("order", ORDERS)
def test_a_write_to_a_record_that_items_share_is_judged_as_any_other(cluster, order, count):
    items = ORDERS[order](records(count))
    with pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(lambda item: np.add(item[1], 1, out=item[1])[0], operator.add, iter(items))
    with pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(lambda item: np.minimum(item[1], 1, out=item[1])[0], operator.add, iter(items))


def test_a_write_to_a_small_record_that_a_distant_item_reads(cluster):
    items = ORDERS["by band"]([{"uses": 0} for _ in range(50)])
    with pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(lambda item: item[1].update(uses=item[1]["uses"] + 1) or item[1]["uses"], max, items)


class Model:
    times_pickled = 0

    def __getstate__(self):
        Model.times_pickled += 1
        return vars(self)


@pytest.mark.parametrize("container", [list, lambda pairs: ((i, each) for i, each in list(pairs))])
def test_an_object_that_all_items_hold_is_pickled_once(packed, container):
    model, Model.times_pickled = Model(), 0
    packed(id, max, container((i, model) for i in range(5000)))
    assert Model.times_pickled == 1


def test_an_item_gets_the_very_part_of_what_items_share(remotely):
    model = {"layers": [[i] for i in range(40)]}
    items = [(i, layer, model) for i, layer in enumerate(model["layers"])]
    assert remotely(lambda item: item[1] is item[2]["layers"][item[0]], operator.and_, items)


def test_an_expression_over_an_iterator_that_refills(remotely):
    def read(buffer=np.zeros(3)):  # noqa: B008
        for buffer[0] in range(50):
            yield buffer

    assert remotely(lambda item: item[1][0], operator.add, ((1, each) for each in read())) == sum(range(50))


def test_records_that_a_node_has_from_the_last_call_are_not_sent_again(one_worker):
    items, shares = [np.full(50_000, float(i)) for i in range(61)], []
    for step in range(5):
        items[7][-1] += step == 3
        assert one_worker.map_reduce(np.max, operator.add, items) == sum(map(np.max, items))
        shares.append(one_worker.last_report.driver_item_bytes_sent / (61 * 400_000))
    assert [round(each, 2) for each in shares[::2]] == [1, 0, 0]
    assert 0 < shares[3] < 0.2
