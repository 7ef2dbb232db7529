"""A sum over captured tensors has the loop's gradient, with the same bits however it is computed."""

import gc
import operator

import numpy as np
import pytest
from serial_loop import loop

import treefold
from treefold._libraries import autograd
from treefold._python import references

torch = pytest.importorskip("torch")
ITEMS = range(7)


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def run(request, cluster):
    if request.param == "serial":
        return treefold.serial_map_reduce
    return lambda *arguments, **options: treefold.map_reduce(*arguments, **options, cluster=cluster)


def model():
    return torch.linspace(0.3, 2, 5, dtype=torch.float64, requires_grad=True)


def of_a_leaf(run):
    v, unused = model(), model()
    loss = run(lambda shot: (v * shot - 1).sin().sum() + 0 * len(unused) if shot else 0, operator.add, iter(ITEMS))
    loss /= 7
    return loss, [v]


def of_tensors_that_come_from_each_other(run):
    theta, scale = model(), model()
    v = (theta * scale).exp()
    slowness, rest = (1 / v).split([3, 2])
    v.retain_grad()
    loss = run(lambda shot: (v * shot + theta + rest.sum()).sin().sum() * slowness.sum(), lambda a, b: a + b, ITEMS)
    return loss, [theta, scale, v]


def of_a_network(run):
    torch.manual_seed(0)
    net = torch.nn.Sequential(torch.nn.Linear(4, 3), torch.nn.Tanh(), torch.nn.Linear(3, 1)).double()

    def residual(batch):
        x = batch.clone().requires_grad_()
        return torch.autograd.grad(net(x).square().sum(), x, create_graph=True)[0].square().sum()

    return run(residual, operator.add, [*torch.rand(7, 5, 4, dtype=torch.float64)]), [*net.parameters()]


def of_several_parts(run):
    v, start = model(), model()

    def fn(shot):
        image = (v * shot).sin() if shot % 2 else v.sum().float() * shot
        return {"loss": image.square().sum(), "more": (image, shot), **{f"only {shot}": v.prod()}}

    total = run(fn, treefold.add, ITEMS, initial={"loss": start.exp().sum()})
    return total["loss"] * (total["more"][0] * v).sum() + total["only 3"], [v, start]


def of_an_earlier_result(run):
    loss, (v,) = of_a_leaf(run)
    return run(lambda shot: (loss * v * shot).sin().sum(), operator.add, ITEMS), [v]


def gradients(program, run):
    loss, tensors = program(run)
    (3 * loss + sum(each.square().sum() for each in tensors)).backward()
    return [loss.detach(), *(each.grad for each in tensors)]


@pytest.mark.parametrize(
    "program", [of_a_leaf, of_tensors_that_come_from_each_other, of_a_network, of_several_parts, of_an_earlier_result]
)
def test_it_is_the_loops_and_has_the_same_bits_in_one_pass_or_two(cluster, program):
    def by_the_cluster(*arguments, **options):
        return treefold.map_reduce(*arguments, **options, cluster=cluster)

    first = gradients(program, cluster.map_reduce)
    torch.testing.assert_close(first, gradients(program, loop), rtol=1e-6, atol=1e-9)
    for run in (by_the_cluster, treefold.serial_map_reduce):
        torch.testing.assert_close(gradients(program, run), first, rtol=0, atol=0)


def test_a_loop_maps_each_item_once_a_step_while_it_differentiates(cluster, tmp_path):
    def misfit(shot):
        with open(log, "a") as file:
            print(shot, file=file)
        return (v - shot).square().sum()

    v, log, counts = model(), tmp_path / "log", []
    for differentiates in (True, True, True, False, True):
        log.write_text("")
        loss = cluster.map_reduce(misfit, operator.add, ITEMS, check_op=False)
        v.grad = None
        if differentiates:
            loss.backward()
            torch.testing.assert_close(v.grad, 14 * v - 42)
        with torch.no_grad():
            v *= 1.5
        counts.append(min(log.read_text().count(str(shot)) for shot in ITEMS))
    assert counts == [2, 1, 1, 1, 2]


def test_a_call_that_is_no_scalar_after_all_has_its_value(run):
    v = model()
    for shape in (lambda each: each.sum(), lambda each: each, lambda each: each.sum()):
        total = run(lambda shot: shape(v * shot), operator.add, ITEMS)  # noqa: B023
        assert torch.autograd.grad(total.sum(), v)[0].tolist() == [21] * 5


def test_it_follows_the_calls_autocast_and_reads_persisted_items(cluster):
    v, items = torch.ones(3, 3, requires_grad=True), cluster.persist(lambda shot: torch.eye(3) * shot, ITEMS)
    with torch.autocast("cpu", torch.bfloat16):
        total = cluster.map_reduce(lambda item: (v @ item).sum(), operator.add, items)
    assert total.dtype == torch.bfloat16
    assert torch.autograd.grad(total, v)[0].unique().tolist() == [21]
    assert not torch.is_autocast_enabled("cpu")


def test_a_tensor_that_has_changed_raises_as_in_torch(run):
    v = model()
    for is_changed in (True, False, True):  # The last has one pass.
        loss = run(lambda shot: (v * shot).square().sum(), operator.add, ITEMS)  # noqa: B023
        if not is_changed:
            loss.backward()
            continue
        with torch.no_grad():
            v += 1
        with pytest.raises(RuntimeError, match="modified by an inplace operation"):
            loss.backward()


@pytest.mark.parametrize("what", ["an array", "an item", "a file"])
def test_so_does_any_other_input(run, tmp_path, what):
    """But for the file, the loss stays 0."""
    v, gain, items = torch.zeros(3, requires_grad=True), np.ones(1), [np.ones(1), np.ones(1)]
    (file := tmp_path / "offset").write_text("0")
    loss = run(lambda item: v.sum() * float(gain[0] * item[0]) + int(file.read_text()), operator.add, items)
    if what == "a file":
        file.write_text("1")
    else:
        (gain if what == "an array" else items[1])[0] = 2
    with pytest.raises(treefold.InputChanged):
        loss.backward()


def by_an_item(run):
    v, items = model(), [model(), model()]
    return run(lambda item: (v * item).sum(), operator.add, items), items[0]


def by_the_gradient(run):
    loss, (v,) = of_a_leaf(run)
    return torch.autograd.grad(loss, v, create_graph=True)[0].sum(), v


def by_another_part(run):
    v = model()
    return run(lambda shot: ((image := v * 2).sum(), image), treefold.add, [0])


def by_another_part_and_the_model(run):
    v = model()
    loss, image = run(lambda shot: ((image := v * 2).sum(), image), treefold.add, [0])
    return loss, image, v


def by_a_leaf_in_the_result(run):
    v = model()
    return run(lambda shot: ((v * (own := model())).sum(), own), treefold.add, [0])


def by_another_op(run):
    v = model()
    return run(lambda shot: (v * shot).sum(), torch.maximum, ITEMS), v


@pytest.mark.parametrize(
    "program",
    [
        by_an_item,
        by_the_gradient,
        by_another_part,
        by_another_part_and_the_model,
        by_a_leaf_in_the_result,
        by_another_op,
    ],
)
def test_any_other_gradient_raises(run, program):
    loss, *tensors = program(run)
    with pytest.raises(treefold.NotSerializable, match="Compute the gradient inside fn"):
        torch.autograd.grad(loss + sum(each.square().sum() for each in tensors), tensors)


def test_so_does_one_inside_fn_that_needs_the_callers_graph(cluster):
    theta = model()
    v = theta.exp()
    with pytest.raises(treefold.NotSerializable, match="has stayed in the caller"):
        cluster.map_reduce(lambda shot: torch.autograd.grad((v + theta).sum(), theta)[0], operator.add, ITEMS)
    with pytest.raises(treefold.NotSerializable, match="would lose the graph"):
        cluster.map_reduce(lambda item: torch.autograd.grad((v + item).sum(), item)[0], operator.add, [theta])


def test_a_sent_leaf_may_be_collected_at_any_moment():
    thresholds = gc.get_threshold()
    try:
        for allocations in range(1, 40):
            gc.disable()
            gc.collect(0)
            sent, held = autograd._SentLeaves(), model()
            sent.other_references, cycle = references.other_references, [model()]
            cycle.append(cycle)
            sent.add(held)
            sent.add(cycle[0])
            del cycle
            gc.set_threshold(gc.get_count()[0] + allocations)
            gc.enable()
            assert any(each is held for each in sent.held_among(dict(sent._leaves.items())))
    finally:
        gc.set_threshold(*thresholds)
        gc.enable()
