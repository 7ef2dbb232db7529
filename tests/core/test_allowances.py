"""How a root node divides its machine among accounts."""

import random

from treefold._engine.core.node.allowances import Allowance, Allowances, Use

GB = 1 << 30


def divide(**uses):
    return Allowances(32, 100 * GB, 0, 0).divide(uses)


def busy(since, cores=32, least=10, wanted=100):
    return Use(since, True, cores, least * GB, least * GB, wanted * GB)


def test_an_account_that_is_alone_has_the_whole_machine():
    assert divide(ana=busy(0)) == {"ana": Allowance(cores=32)}


def test_accounts_share_equally_what_they_can_use():
    given = divide(ana=busy(0), ben=busy(1), cy=busy(2, cores=2, wanted=20), dee=Use())
    assert {name: each.cores for name, each in given.items()} == {"ana": 15, "ben": 15, "cy": 11, "dee": 10}
    assert (given["ana"].promised_elsewhere, given["ana"].held_elsewhere) == (60 * GB, 20 * GB)


def test_the_first_in_line_keeps_the_room_that_it_waits_for():
    given = divide(ana=busy(0, least=60), ben=Use(1, asked_bytes=70 * GB), cy=Use(2, asked_bytes=30 * GB))
    assert [each.admitted_bytes // GB for each in given.values()] == [60, 40, 0]


def test_a_job_that_could_never_fit_holds_up_no_other():
    persisted = Use(held_bytes=60 * GB, least_bytes=60 * GB)
    given = divide(ana=persisted, ben=Use(1, asked_bytes=70 * GB), cy=Use(2, asked_bytes=30 * GB))
    assert given["cy"].admitted_bytes == 30 * GB


def test_only_one_tries_a_task_that_does_not_seem_to_fit():
    ana, ben = (Use(since, wanted_cores=1) for since in (1, 2))
    assert [each.may_try for each in divide(ana=ana, ben=ben, cy=Use(0)).values()] == [True, False, False]
    assert [each.may_try for each in divide(ana=ana, ben=busy(2)).values()] == [False, False]


def test_no_two_accounts_have_one_gpu_however_late_their_messages():
    everything, names = frozenset(range(4)), ["ana", "ben", "cy"]
    for seed in range(200):
        draw, root = random.Random(seed), Allowances(32, GB, 4, 0)
        wanted, heard = dict.fromkeys(names, 0), dict.fromkeys(names, Use())
        allowed, held = dict.fromkeys(names, frozenset()), dict.fromkeys(names, frozenset())
        down, up = {name: [] for name in names}, {name: [] for name in names}
        for step in range(400):
            name, is_calm = draw.choice(names), step >= 200
            if is_calm:
                wanted = {"ana": 4, "ben": 4, "cy": 0}
            elif draw.random() < 0.2:
                wanted[name] = draw.randrange(5)
            for _ in range(len(down[name]) if is_calm else draw.randint(0, len(down[name]))):
                allowed[name] = everything - down[name].pop(0).closed_gpus
                held[name] |= allowed[name]
            held[name] = allowed[name] if is_calm or draw.random() < 0.5 else held[name]
            up[name].append(Use(0, gpus=held[name], least_gpus=min(wanted[name], 1), wanted_gpus=wanted[name]))
            for _ in range(len(up[name]) if is_calm else draw.randint(0, len(up[name]))):
                heard[name] = up[name].pop(0)
            for each, allowance in root.divide(heard).items():
                down[each].append(allowance)
            assert sum(map(len, held.values())) == len(frozenset().union(*held.values())), seed
        assert [len(held[name]) for name in names] == [2, 2, 0], seed
