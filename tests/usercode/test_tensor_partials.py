"""Nodes add plain tensors as arrays, with torch's bits. Other tensors are left to torch."""

import operator
import warnings

import numpy as np
import pytest

import treefold
from tests.values.samples import awkward, fold, store
from treefold._engine.partials.flat import NotFlat
from treefold._ops.plan import OpPlan

torch = pytest.importorskip("torch")


@pytest.fixture(scope="module")
def nodes():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


@pytest.mark.parametrize("code", "fdbq")
def test_a_dict_of_tensors_is_striped_with_the_bits_of_torch(nodes, code):
    generator = np.random.default_rng(0)
    arrays = [np.nan_to_num(awkward(generator, (301, 67), code, nans=False), neginf=-1) for _ in range(16)]

    def fn(i):
        return {"loss": torch.tensor(i / 3), "layer": torch.from_numpy(arrays[i].copy())}

    with warnings.catch_warnings(action="error", category=RuntimeWarning):
        total = nodes.map_reduce(fn, treefold.add, range(16), rebalance=False)
    assert nodes.last_report.reduction == "striped", nodes.last_report.reduction_reason
    for name, expected in fold(treefold.add, [*map(fn, range(16))]).items():
        assert (type(total[name]), total[name].shape, total[name].dtype) == (
            torch.Tensor,
            expected.shape,
            expected.dtype,
        )
        assert total[name].numpy().tobytes() == expected.numpy().tobytes()


@pytest.mark.parametrize(
    "make",
    [
        lambda: torch.ones(9, requires_grad=True),
        lambda: torch.ones(9, dtype=torch.complex64),
        lambda: torch.ones(3, 3).T,
        lambda: torch.ones(9).to_sparse(),
        lambda: torch.full((9,), torch.nan),
        lambda: torch.nn.Parameter(torch.ones(9), requires_grad=False),
    ],
)
def test_any_other_tensor_is_not_flat(make):
    with pytest.raises(NotFlat):
        OpPlan(operator.add).flatten(make())


def test_only_plus_is_known_for_tensors():
    assert store(torch.ones(9), operator.add)[0].signature
    assert not store(torch.ones(9), np.maximum)[0].signature
