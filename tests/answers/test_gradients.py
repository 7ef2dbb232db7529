"""A gradient through a call is the loop's, or asking for it raises. It never lacks a term."""

import functools
import gc
import operator
import weakref

import pytest
import whole_programs
from program_tables import Program
from serial_loop import loop

import treefold

torch = pytest.importorskip("torch")
ITEMS = range(6)


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=1, workers=2) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "map_reduce", "submit", "imap", "persist", "persist twice", "resumed"])
def run(request, cluster, tmp_path):
    def in_the_caller(values):
        return lambda fn, op, items, **options: loop(lambda each: each, op, values(fn, items), **options)

    def resumed(*arguments, **options):
        for _ in range(2):
            value = cluster.map_reduce(*arguments, **options, checkpoint=tmp_path)
        return value

    def over_persisted(fn, op, items, **options):
        return cluster.map_reduce(lambda each: each, op, cluster.persist(fn, items), **options)

    return {
        "serial": treefold.serial_map_reduce,
        "map_reduce": cluster.map_reduce,
        "submit": lambda *arguments, **options: cluster.submit(*arguments, **options).result(),
        "imap": in_the_caller(cluster.imap),
        "persist": in_the_caller(cluster.persist),
        "persist twice": over_persisted,
        "resumed": resumed,
    }[request.param]


def assert_right_or_refused(program, run):
    """`program` gives a loss and a tensor that it depends on. A further term keeps torch from noticing a loss."""

    def gradient(loss, model):
        return torch.autograd.grad(loss + model.square().sum(), model)[0]

    (got, model), expected = program(run), program(loop)
    assert got.requires_grad
    assert got.item() == expected[0].item()
    try:
        assert torch.equal(gradient(got, model), gradient(*expected))
    except treefold.NotSerializable as error:
        assert "Compute the gradient inside fn" in str(error)


def captured(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    return run(lambda shot: (v * shot - 1).square().sum(), operator.add, ITEMS), v


def in_containers(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    total = run(lambda shot: {"terms": ((v * shot).sum(), 1)}, treefold.add, ITEMS)
    return total["terms"][0], v


def in_an_item(run):
    items = [torch.full((5,), float(shot), requires_grad=True) for shot in ITEMS]
    return run(lambda item: (3 * item).sum(), operator.add, items), items[4]


def in_initial(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    return run(lambda shot: torch.ones(()), operator.add, ITEMS, initial=(3 * v).sum()), v


def as_initial(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    return run(lambda shot: torch.ones(()), operator.add, ITEMS, initial=v).sum(), v


def test_a_loss_never_loses_its_gradient_unnoticed(run):
    assert_right_or_refused(in_containers, run)


def made_by_op(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    return run(lambda shot: (v,), treefold.add, ITEMS)[0].sum(), v


def handed_back(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    return 3 * run(lambda shot: [v], operator.add, ITEMS)[2].sum(), v


def beside_its_leaf(run):
    def fn(shot):
        v = torch.full((5,), float(shot), requires_grad=True)
        return [((3 * v).sum(), v)]

    return run(fn, operator.add, ITEMS)[3]


def beside_its_source(run):
    v = torch.full((5,), 2.0, requires_grad=True)
    return run(lambda shot: [((3 * (image := v * shot)).sum(), image)], operator.add, ITEMS)[3]


def of_a_cache(run):
    @functools.cache
    def weights():
        return torch.full((5,), 2.0, requires_grad=True)

    v = weights()
    return run(lambda shot: (weights() * shot).sum(), operator.add, ITEMS), v


def of_an_earlier_result(run):
    loss, v = captured(run)
    return run(lambda shot: loss * shot, operator.add, ITEMS), v


@pytest.mark.parametrize("run", ["serial", "map_reduce", "imap"], indirect=True)
@pytest.mark.parametrize(
    "program",
    [in_an_item, in_initial, as_initial, made_by_op, handed_back, beside_its_leaf, beside_its_source, of_a_cache],
)
def test_nor_by_a_longer_way(program, run):
    assert_right_or_refused(program, run)


OF_A_PACKAGE = """
    # file: site-packages/layers.py
    import torch
    w = torch.ones(1, requires_grad=True)
    def apply(x):
        return (x * w).sum()
    # main
    import torch
    sys.path.append(os.path.abspath("site-packages"))
    os.environ["PYTHONPATH"] = sys.path[-1]
    import layers
    cluster.close()
    cluster, v, scale = treefold.Cluster.local(1, 1), *(torch.ones(1, requires_grad=True) for _ in range(2))
    for loss in (
        cluster.map_reduce(layers.apply, operator.add, range(4)),
        cluster.map_reduce(lambda shot: layers.apply(shot * v), operator.add, range(4)),
        *(cluster.map_reduce(layers.apply, operator.add, range(4), checkpoint="saved") for _ in range(2)),
        sum(cluster.imap(layers.apply, range(4))),
        cluster.map_reduce(abs, max, cluster.persist(layers.apply, range(4))),
    ):
        with raises(treefold.NotSerializable, "graphs do not travel"):
            torch.autograd.grad(loss + layers.w.sum(), layers.w)
    # A leaf that goes with its item is nobody's, so other gradients are as before.
    constant = cluster.map_reduce(lambda shot: (v * torch.ones(1, requires_grad=True)).sum(), max, range(4))
    assert torch.autograd.grad(3 * constant * scale, scale) == (3,)
    assert torch.autograd.grad(2 * v, [v, scale], allow_unused=True) == (2, None)
    with raises(RuntimeError, "allow_unused"):
        torch.autograd.grad(2 * v, [v, scale])
    (2 * v * scale).backward(inputs=[v])
    assert (v.grad, scale.grad) == (2, None)
"""


def test_nor_for_a_leaf_that_only_a_package_holds(tmp_path):
    whole_programs.run(Program(OF_A_PACKAGE), tmp_path)


def test_a_result_may_go_into_the_next_call(cluster):
    assert_right_or_refused(of_an_earlier_result, cluster.map_reduce)


def test_the_value_stays_usable(cluster):
    loss, v = captured(lambda *arguments: cluster.submit(*arguments).result())
    with pytest.raises(treefold.NotSerializable, match="graphs do not travel"):
        loss.backward()
    loss /= 5
    assert type(loss) is torch.Tensor
    assert torch.equal(torch.autograd.grad((loss.detach() * v).sum(), v)[0], torch.full((5,), 166.0))


def test_a_result_keeps_no_earlier_calls_model(cluster):
    models = []
    for _ in range(3):
        loss, v = captured(cluster.map_reduce)
        models.append(weakref.ref(v))
        del v
        gc.collect()
    assert loss.requires_grad
    assert models[0]() is None


def test_a_tangent_is_kept_or_refused(cluster):
    forward_ad = torch.autograd.forward_ad
    with forward_ad.dual_level():
        v = forward_ad.make_dual(torch.ones(3), torch.ones(3))
        total = treefold.serial_map_reduce(lambda shot: (v * shot).sum(), operator.add, ITEMS)
        assert forward_ad.unpack_dual(total).tangent == 45
        with pytest.raises(treefold.NotSerializable, match="would lose the graph"):
            cluster.map_reduce(lambda shot: (v * shot).sum(), operator.add, ITEMS)


@pytest.mark.parametrize("library", ["torch.func", "jax"])
def test_a_transform_sees_through_the_serial_call_and_others_refuse(cluster, library):
    grad = pytest.importorskip(library).grad
    start = torch.ones(3) if library != "jax" else pytest.importorskip("jax.numpy").ones(3)

    def gradient(run):
        return grad(lambda v: run(lambda shot: (v * shot).sum(), operator.add, ITEMS) + v.sum())(start).tolist()

    assert gradient(treefold.serial_map_reduce) == [16, 16, 16]
    with pytest.raises(treefold.NotSerializable):
        gradient(cluster.map_reduce)
