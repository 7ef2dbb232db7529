"""How a root node divides its machine among accounts."""

import random

import pytest

from tests.core.test_sharing_a_node import Node
from treefold._engine.core.messages import End, Ping
from treefold._engine.core.node.allowances import Allowance, Allowances, Ask, Use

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


def waiting(since, gigabytes):
    return Use(since, asks=(Ask(0, since, gigabytes * GB, gigabytes * GB),))


def test_the_first_in_line_keeps_the_room_that_it_waits_for():
    given = divide(ana=busy(0, least=60), ben=waiting(1, 70), cy=waiting(2, 30))
    assert [each.granted for each in given.values()] == [set(), set(), set()]
    given = divide(ana=busy(0, least=30), ben=waiting(1, 70), cy=waiting(2, 30))
    assert [each.granted for each in given.values()] == [set(), {0}, set()]


def test_a_job_that_could_never_fit_holds_up_no_other():
    with_a_full_disk = Use(held_bytes=60 * GB, least_bytes=60 * GB)
    given = divide(ana=with_a_full_disk, ben=waiting(1, 70), cy=waiting(2, 30))
    assert (given["ben"].granted, given["cy"].granted) == (set(), {0})


def test_the_line_goes_by_the_jobs_that_wait():
    ana = Use(0, True, 1, GB, GB, GB, asks=(Ask(0, 2, 60 * GB, 60 * GB),))
    assert [each.granted for each in divide(ana=ana, ben=waiting(1, 60)).values()] == [set(), {0}]


def test_a_task_that_waits_for_the_first_account_keeps_out_only_that_ones_later_jobs():
    ana, ben = Use(1, False, 1, GB, 90 * GB, 90 * GB), busy(0, least=30, wanted=30)
    ben.asks = (Ask(0, 3, GB, GB),)
    given = divide(ana=ana, ben=ben, cy=waiting(2, 5))
    assert (given["ben"].granted, given["cy"].granted, given["cy"].promised_elsewhere) == (set(), {0}, 31 * GB)
    assert divide(ana=ana, ben=busy(0, least=5), cy=waiting(2, 20))["cy"].granted == set()


def test_persisted_values_make_way_for_their_own_accounts_job_and_for_anothers():
    persisted = {"held_bytes": 60 * GB, "least_bytes": 60 * GB, "movable_bytes": 60 * GB}
    assert divide(ana=Use(1, asks=waiting(1, 70).asks, **persisted), ben=Use())["ana"].granted == {0}
    given = divide(ana=Use(**persisted), ben=waiting(1, 70))
    assert (given["ana"].kept_bytes, given["ben"].granted) == (30 * GB, set())


def test_a_node_with_no_caller_ends_before_a_last_try_or_for_a_job_that_needs_its_memory():
    root = Allowances(32, 100 * GB, 0, GB)
    given = root.divide({"ana": Use(0, needs_the_node=True), "ben": Use(is_unused=True)})
    assert (given["ana"].is_alone, given["ben"].must_vacate) == (False, True)
    for gigabytes, has_to_end in ((99, False), (100, True)):
        assert root.divide({"ana": waiting(0, gigabytes), "ben": Use(is_unused=True)})["ben"].must_vacate == has_to_end


def test_accounts_take_turns_at_one_gpu():
    root, holders = Allowances(32, GB, 1, 0), []
    for now in range(100):
        has = {name: frozenset({0} if holders[-1:] == [name] else ()) for name in ("ana", "ben")}
        given = root.divide({name: Use(0, gpus=has[name], least_gpus=1, wanted_gpus=1) for name in has}, now)
        holders.append(next((name for name, each in given.items() if not each.closed_gpus), None))
    assert [holders[now] for now in (0, 29, 31, 59, 63, 90)] == ["ana", "ana", "ben", "ben", "ana", "ana"]


class Machine:
    """Accounts' own schedulers, whose messages to and from the root node are late by chance."""

    def __init__(self, seed, names=("ana", "ben", "cy")):
        self.draw, self.nodes, self.now = random.Random(seed), {name: Node(2, GB) for name in names}, 0.0
        self.usable = self.nodes[names[0]].scheduler.usable
        self.root, self.heard, self.paused = Allowances(2, self.usable, 0, 0), dict.fromkeys(names, Use()), set()
        self.up, self.down = {name: [] for name in names}, {name: [] for name in names}
        for node in self.nodes.values():
            node.scheduler.allow(Allowance(0, granted=frozenset(), may_try=False, is_alone=False))

    def step(self):
        self.now += 0.1
        for name, node in self.nodes.items():
            node.now = self.now
            for _ in range(self.draw.randint(0, len(self.down[name]))):
                node.scheduler.allow(self.down[name].pop(0))
            for job in node.scheduler.jobs.keys() - self.paused:
                node.scheduler.heard(job, Ping([job]), self.now)
            node.decide()
            self.up[name].append(node.scheduler.tenancy.use(0))
            for _ in range(self.draw.randint(0, len(self.up[name]))):
                self.heard[name] = self.up[name].pop(0)
        for name, allowance in self.root.divide(self.heard, self.now).items():
            self.down[name].append(allowance)
        assert sum(node.scheduler.ledger.pinned_bytes for node in self.nodes.values()) <= self.usable

    def finish_some(self):
        """Gives the jobs that have ended."""
        ended = set()
        for node in self.nodes.values():
            for run in [run for run in node.runs if self.draw.random() < 0.3]:
                node.finish(run, 0.1)
                if run.task.job not in self.paused:
                    node.scheduler.heard(run.task.job, End(run.task.job, "succeeded"), self.now)
                    ended.add(run.task.job)
        return ended


@pytest.mark.parametrize("seed", range(10))
def test_jobs_that_each_fit_alone_take_turns_within_the_memory_beside_paused_callers(seed):
    machine, calls, ended = Machine(seed), set(), set()
    draw = machine.draw
    for step in range(1500):
        if step < 300 and draw.random() < 0.05:
            job, size = f"job {step}", draw.choice([0.01, 0.3, 0.55, 0.7])
            machine.nodes[draw.choice([*machine.nodes])].submit(
                job, job, model_bytes=int(size * machine.usable), count=1
            )
            (machine.paused if draw.random() < 0.2 else calls).add(job)
        machine.step()
        if (ended := ended | machine.finish_some()) == calls and step >= 300:
            break
    assert ended == calls


def test_an_item_is_too_large_only_once_other_accounts_have_made_way():
    machine = Machine(0, ("ana", "ben"))
    (ana, ben), model = machine.nodes.values(), int(0.35 * machine.usable)
    for name, node in machine.nodes.items():
        node.submit(name, name, model_bytes=model, count=1)
    done = set()
    for _ in range(300):
        machine.step()
        for name, node in machine.nodes.items():
            for run in [*node.runs] if name not in done else ():
                node.scheduler.measured(run.worker, int(0.4 * machine.usable))
                node.decide()
                if run in node.runs:
                    node.finish(run)
                    node.scheduler.heard(name, End(name, "succeeded"), machine.now)
                    done.add(name)
        assert not any(job.failure for node in (ana, ben) for job in node.scheduler.jobs.values())
    assert done == {"ana", "ben"}
    ana.submit("huge", "huge", model_bytes=model, count=1), ben.submit("other", "other", model_bytes=model, count=1)
    for _ in range(300):
        machine.step()
        for run in ana.runs:
            ana.scheduler.measured(run.worker, int(0.7 * machine.usable))
        for run in [*ben.runs]:
            ben.finish(run)
    assert ana.scheduler.jobs["huge"].failure.kind == "memory"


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
