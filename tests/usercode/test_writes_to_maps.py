"""A worker has a copy of a file's memory map, so a write to it is refused, whatever `scratch=` says."""

import ctypes
import importlib
import operator
import types

import numpy as np
import pytest

import treefold


@pytest.fixture(params=[10, 100_000], ids=["small", "large"])
def records(request, tmp_path):
    return np.memmap(tmp_path / "records", np.float32, "w+", shape=(8, request.param))


def refused():
    return pytest.raises(treefold.ImpureFunction, match=r'memory map of a file.*mode="c"')


HOLDERS = {
    "map": lambda records: records,
    "plain array": np.asarray,
    "column": lambda records: records[:, 3],
    "memoryview": lambda records: memoryview(records.reshape(-1)),
    "ctypes": lambda records: (ctypes.c_float * 8).from_buffer(records),
    "tensor": lambda records: pytest.importorskip("torch").from_numpy(records),
    "torch's map": lambda records: pytest.importorskip("torch").from_file(str(records.filename), True, records.size),
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_write_to_a_captured_map(cluster, records, holder):
    survey = types.SimpleNamespace(out=HOLDERS[holder](records))
    for scratch in (False, True, [survey.out], [survey]):
        with refused():
            cluster.map_reduce(lambda shot: survey.out.__setitem__(shot, 1) or 1, max, range(8), scratch=scratch)
    assert not records.any()


@pytest.mark.parametrize("items", [np.asarray, list, lambda records: (row for row in records)])
def test_a_write_to_an_item_that_lies_in_a_map(cluster, records, items):
    for scratch in (False, True, [records]):
        with refused():
            cluster.map_reduce(lambda row: row.fill(1) or 1, max, items(records), scratch=scratch)
        with refused():
            cluster.submit(lambda row: row.fill(1) or 1, max, items(records), scratch=scratch).result()


def test_a_write_by_op_or_setup(cluster, records):
    with refused():
        cluster.map_reduce(abs, lambda a, b: records.fill(1) or a + b, range(8), scratch=True, check_op=False)
    with refused():
        cluster.map_reduce(lambda shot: records[shot, 0], max, range(8), setup=lambda: records.fill(1))


def test_a_write_to_a_map_that_no_code_names(cluster, records, write_module):
    write_module("outputs.py", "import sys\nmodel = lambda name: getattr(sys.modules[__name__], name.lower()).fill(1)")
    outputs = importlib.import_module("outputs")
    outputs.records = records
    with refused():
        cluster.map_reduce(outputs.model, max, ["RECORDS"], scratch=True)
    with pytest.raises((treefold.ImpureFunction, treefold.NotSerializable)):
        cluster.submit(outputs.model, max, ["RECORDS"], scratch=True).result()


def test_a_private_map_may_be_work_space_and_any_may_be_read(cluster, records):
    records[:] = 2
    work = np.memmap(records.filename, np.float32, "c")

    def model(shot):
        work[:] = shot
        return work[-1] + records[shot, 0]

    for scratch in (True, [work, records]):
        assert cluster.map_reduce(model, operator.add, range(8), scratch=scratch) == 28 + 16


def test_a_tensor_in_shared_memory_is_no_file(cluster):
    batches = [pytest.importorskip("torch").ones(3).share_memory_() for _ in range(4)]
    assert cluster.map_reduce(lambda batch: float(batch.mul_(2).sum()), operator.add, batches) == 24
