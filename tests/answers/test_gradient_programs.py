"""Programs that use more of torch's autograd than `backward()` of a plain sum, each compared with the plain loop."""

import functools
import gc
import operator
import weakref

import pytest
from serial_loop import loop

import treefold

torch = pytest.importorskip("torch")
checkpoint = pytest.importorskip("torch.utils.checkpoint").checkpoint
STEPS = 2
"""The second may take one pass."""


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def total(request, cluster):
    return summing(treefold.serial_map_reduce if request.param == "serial" else cluster.map_reduce)


def summing(run):
    return lambda fn, count=4: run(
        fn, operator.add, torch.rand(count, 5, 3, generator=torch.Generator().manual_seed(0))
    )


def parameter(*shape):
    return torch.rand(*shape, generator=torch.Generator().manual_seed(1)).requires_grad_()


def scales_its_loss(total, step):
    w = parameter(3, 3)
    with torch.autocast("cpu", torch.float16):
        loss = total(lambda batch: (batch @ w).float().square().sum() / 1e9)
    (65536 * loss).backward()
    return w.grad


def clips_inside_and_changes_its_seed(total, step):
    def misfit(batch):
        (hidden := batch * w).register_hook(lambda gradient: gradient.clamp(-1, 1))
        return (10 * hidden).square().sum()

    w = parameter(3)
    (total(misfit) / 1000**step).backward()
    return w.grad


def turns_autocast_off_inside(total, step):
    def misfit(batch):
        with torch.autocast("cpu", enabled=False):
            return ((300 * batch) @ w).square().sum()

    w = parameter(3, 3)
    with torch.autocast("cpu", torch.float16):
        loss = total(misfit)
    loss.backward()
    return w.grad


def adds_hooks_after_the_call(total, step):
    v = 2 * (w := parameter(3))
    loss = total(lambda batch: (batch * w + v).square().sum())
    for each in (v, w):
        each.register_hook(lambda gradient: gradient / 2)
    loss.backward()
    return w.grad


def freezes_and_thaws_after_the_call(total, step):
    w, frozen, thawed = parameter(3), parameter(3), parameter(3).requires_grad_(False)
    loss = total(lambda batch: (batch * w * frozen * thawed).sum())
    frozen.requires_grad_(False)
    thawed.requires_grad_()
    loss.backward()
    assert (frozen.grad, frozen.requires_grad, thawed.grad, thawed.requires_grad) == (None, False, None, True)
    return w.grad


def differentiates_twice_over(total, step):
    w = parameter(3)
    loss = total(lambda batch: (batch * w).square().sum())
    loss.backward(retain_graph=True)
    w.grad *= 5
    loss.backward()
    return w.grad


def has_sparse_weights(total, step):
    w = torch.eye(3).to_sparse().requires_grad_()
    (total(lambda batch: torch.sparse.mm(w, batch.T).square().sum()) + torch.sparse.sum(w)).backward()
    return w.grad.to_dense()


def has_sparse_and_dense_gradients(total, step):
    def misfit(batch):
        rows = torch.nn.functional.embedding(torch.tensor([1, 2]), w, sparse=bool(batch[0, 0] < 0.5))
        return (rows @ batch.T).square().sum()

    w = parameter(6, 3)
    total(misfit).backward()
    return w.grad


def has_a_checkpoint_inside(total, step):
    w = parameter(3, 3)
    total(lambda batch: checkpoint(lambda x: (x @ w).tanh(), batch, use_reentrant=False).sum()).backward()
    return w.grad


def is_inside_a_checkpoint(total, step):
    w = parameter(3)
    checkpoint(lambda v: total(lambda batch: (batch * v).square().sum()), 2 * w, use_reentrant=False).backward()
    return w.grad


def nests_a_sum(total, step):
    inner, v = loop if total is IN_A_LOOP else treefold.map_reduce, (w := parameter(3)).exp()
    loss = total(lambda batch: inner(lambda row: (row * v + w).sin().sum(), operator.add, batch).square())
    (loss / 3).backward()
    return w.grad


def has_a_step_between_its_tensors(total, step):
    class Regularize(torch.autograd.Function):
        forward = staticmethod(lambda node, x: x.clone())
        backward = staticmethod(lambda node, seed: seed + 1)

    v = Regularize.apply(w := parameter(3))
    total(lambda batch: (batch * v + w).square().sum()).backward()
    return w.grad


def only_looks_at_a_model_with_a_graph(total, step):
    v = parameter(3).exp()
    with torch.no_grad():
        return total(lambda batch: (batch * v).sum())


def asks_about_only_some_leaves(total, step):
    def misfit(batch):
        features = (batch.clone().requires_grad_() + unasked).exp()
        features += 1  # torch cannot take the step of `exp` now.
        return (features @ w).sum()

    w, unasked = parameter(3), parameter(3)
    return torch.autograd.grad(total(misfit), w)[0]


def asks_about_another_leaf_each_time(total, step):
    leaves = parameter(3), parameter(5, 1)
    return torch.autograd.grad(total(lambda batch: (batch * leaves[0] * leaves[1]).sum()), leaves[step])[0]


def shares_a_tensor_and_leaks_a_step(total, step):
    class Leaks(torch.autograd.Function):
        @staticmethod
        def forward(node, x):
            node.output = x.exp()
            return node.output

        backward = staticmethod(lambda node, seed: seed * node.output)

    def misfit(batch):
        (hidden := batch * velocity()).register_hook(lambda gradient: gradient.clamp(-1, 1))
        return Leaks.apply(hidden).sum()

    w, velocity = parameter(3), functools.cache(lambda: w.sin())
    total(misfit).backward()
    return w.grad


IN_A_LOOP = summing(loop)


@pytest.mark.parametrize(
    "program",
    [
        scales_its_loss,
        clips_inside_and_changes_its_seed,
        turns_autocast_off_inside,
        adds_hooks_after_the_call,
        freezes_and_thaws_after_the_call,
        differentiates_twice_over,
        has_sparse_weights,
        has_sparse_and_dense_gradients,
        has_a_checkpoint_inside,
        is_inside_a_checkpoint,
        nests_a_sum,
        has_a_step_between_its_tensors,
        only_looks_at_a_model_with_a_graph,
        asks_about_only_some_leaves,
        asks_about_another_leaf_each_time,
        shares_a_tensor_and_leaks_a_step,
    ],
)
def test_it_is_the_loops_with_the_same_bits_anywhere(cluster, program):
    got = [program(summing(cluster.map_reduce), step) for step in range(STEPS)]
    wanted = [program(IN_A_LOOP, step) for step in range(STEPS)]
    torch.testing.assert_close(got, wanted, rtol=0.01 if program is scales_its_loss else 1e-5, atol=0)
    serial = [program(summing(treefold.serial_map_reduce), step) for step in reversed(range(STEPS))]
    torch.testing.assert_close(got, serial[::-1], rtol=0, atol=0)


def reenters_for_its_weights(total):
    def misfit(batch):
        return (checkpoint(lambda x: x @ block, batch.clone().requires_grad_(), use_reentrant=True) * head).sum()

    block, head = parameter(3, 3), parameter(3)
    total(misfit).backward()


def reenters_for_its_model(total):
    w = parameter(3)
    total(lambda batch: checkpoint(lambda v: (v * batch).sin(), w, use_reentrant=True).sum()).backward()


def has_a_step_that_calls_backward(total):
    class Reversible(torch.autograd.Function):
        @staticmethod
        def forward(node, x):
            node.x = x.detach()
            return x * w

        @staticmethod
        def backward(node, seed):
            with torch.enable_grad():
                (node.x * w).backward(seed)
            return seed * w

    w = parameter(3)
    total(lambda batch: Reversible.apply(batch.clone().requires_grad_()).sum()).backward()


def hooks_its_weights_inside(total):
    def misfit(batch):
        w.register_hook(lambda gradient: gradient / 2)
        return (batch * w).sum()

    w = parameter(3)
    total(misfit).backward()


def hooks_a_shared_tensor(total):
    @functools.cache
    def velocity():
        (inner := w.exp()).register_hook(lambda gradient: gradient.clamp(-1, 1))
        return 2 * inner

    w = parameter(3)
    total(lambda batch: (batch * velocity()).sum()).backward()


def shares_a_step_between_two_items(total):
    class Regularize(torch.autograd.Function):
        forward = staticmethod(lambda node, x: x.clone())
        backward = staticmethod(lambda node, seed: seed + 1)

    w, velocity = parameter(3), functools.cache(lambda: Regularize.apply(w))
    total(lambda batch: (batch * velocity()).sum(), 2).backward()


def reenters_in_a_nested_sum(total):
    inner = loop if total is IN_A_LOOP else treefold.map_reduce

    def misfit(row):
        return (checkpoint(lambda x: x @ block, row.clone().requires_grad_(), use_reentrant=True) * head).sum()

    block, head = parameter(3, 3), parameter(3)
    total(lambda batch: inner(misfit, operator.add, batch)).backward()


def detaches_its_weights_after_the_call(total):
    w = parameter(3)
    loss = total(lambda batch: (batch * w).sum())
    w = w.detach()
    loss.backward()


def has_a_batch_of_seeds(total):
    torch.autograd.functional.jacobian(lambda v: total(lambda row: (v * row[0]).sin()), parameter(3), vectorize=True)


@pytest.mark.parametrize(
    ("program", "words"),
    [
        (reenters_for_its_weights, "use_reentrant=False"),
        (reenters_for_its_model, "use_reentrant=False"),
        (has_a_step_that_calls_backward, "its weights as inputs"),
        (hooks_its_weights_inside, "has put a hook|changes `w`"),
        (hooks_a_shared_tensor, "items share a tensor"),
        (shares_a_step_between_two_items, "items share a tensor"),
        (reenters_in_a_nested_sum, "use_reentrant=False"),
        (detaches_its_weights_after_the_call, "has changed since the call"),
        (has_a_batch_of_seeds, "vectorize=False"),
    ],
)
def test_what_would_lack_a_term_is_refused(total, program, words):
    program(IN_A_LOOP)
    with pytest.raises(treefold.JobError, match=words):
        program(total)


def test_one_pass_notices_a_change_too(total):
    def misfit(batch):
        (hidden := batch * w).register_hook(lambda gradient: gradient * gain)
        return hidden.sum()

    w, gain = parameter(3), 1.0
    total(misfit).backward()
    loss, gain = total(misfit), 0.25
    with pytest.raises(treefold.InputChanged):
        loss.backward()


def test_one_pass_is_taken_while_the_seed_stays():
    def misfit(item):
        calls.append(item)
        return w.sum()

    class Calls(list):
        def __reduce__(self):  # No digest sees them.
            return list, ()

    w, calls, passes = parameter(3), Calls(), []
    for divisor in (4, 4, 5, 6, 6, 6):
        calls.clear()
        (treefold.serial_map_reduce(misfit, operator.add, [0], check_op=False) / divisor).backward()
        passes.append(len(calls))
    assert passes == [2, 1, 2, 2, 2, 1]


def test_a_past_loss_does_not_hold_its_inputs(total):
    def step():
        data = torch.ones(3)
        (loss := total(lambda batch: (batch * w * data).sum())).backward()
        return loss, weakref.ref(data)

    w = parameter(3)
    past = [step() for _ in range(3)]
    gc.collect()
    assert past[1][1]() is None


def test_a_nested_call_draws_each_item_just_before_it_maps_it(cluster):
    def score(shot, run=treefold.map_reduce):
        torch.manual_seed(shot)
        samples = (torch.randn(3) for _ in range(2))
        return run(lambda sample: (w * sample * torch.rand(3)).sum(), operator.add, samples).item()

    w = parameter(3)
    assert cluster.map_reduce(score, operator.add, range(2)) == score(0, loop) + score(1, loop)


def test_it_can_still_be_differentiated(cluster):
    def misfit(shot):
        return treefold.map_reduce(
            lambda gain: (w * gain).square().sum(), operator.add, (shot + gain for gain in range(2))
        )

    w = parameter(3)
    (got,) = torch.autograd.grad(cluster.map_reduce(misfit, operator.add, range(2)), w)
    assert torch.allclose(got, 12 * w)
