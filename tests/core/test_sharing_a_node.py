"""Which jobs a node takes on, who gets its cores, and what it keeps of a lost caller."""

from collections import Counter

import numpy as np
import pytest

from simulator import faults
from simulator.scenario import MB, Fault, JobSpec, NodeSpec, Scenario
from simulator.world import World
from treefold._engine.core.blocks import DIGEST_BYTES, all_block_sizes
from treefold._engine.core.form import Form
from treefold._engine.core.messages import Admit, End, Names, Orders, Ping, RetryPlan
from treefold._engine.core.node.commands import EndWorker, Log, PauseWorker, SendStatus, Spill, StartTask
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.node.shares import CoreShares
from treefold._engine.core.parcels import Keep, Parcel
from treefold._engine.core.timings import ABSENCE_S, LEAVE_OUT_S, MOST_ORPHANED_S, NO_NODES_S, RECONNECT_S

GB = 10**9


class Node:
    """A scheduler whose inputs arrive at once, and whose tasks end when they are told to."""

    def __init__(self, cores, memory=100 * GB, gpus=0):
        self.scheduler = Scheduler(cores, memory, gpus)
        self.now, self.runs, self.statuses, self.log = 0.0, [], {}, []

    def submit(self, job, user, *, place=0.0, nodes=1, model_bytes=100, count=1000, threads=1, order=(), **needs):
        digests = b"".join(
            f"{job} {block}".encode().ljust(DIGEST_BYTES) for block in range(len(all_block_sizes([model_bytes])))
        )
        orders = Orders(job, 1, [(0, count)], [], None, RetryPlan(), None, place=place, nodes=nodes, order=list(order))
        for message in (
            Admit(job, count, [model_bytes], 0, 0, 0, b"", threads, **needs),
            Names(job, 0, digests),
            orders,
        ):
            self.scheduler.heard(user, message, self.now)

    def decide(self):
        for _ in range(3):
            for command in self.scheduler.decide(self.now):
                match command:
                    case StartTask():
                        self.runs.append(command)
                    case SendStatus(_, status):
                        self.statuses[status.job] = status
                    case EndWorker(worker):
                        self.runs = [run for run in self.runs if run.worker != worker]
                        self.scheduler.worker_exited(worker, None, "ended", self.now)
                    case Spill():
                        self.scheduler.spilled()
                    case Log():
                        self.log.append(command)
            for job in self.scheduler.jobs:
                self.scheduler.inputs_ready(job, self.now)

    def finish(self, run, seconds=1.0):
        self.runs.remove(run)
        self.scheduler.task_done(run.task, run.worker, Form(8, b"sum", 8), seconds, self.now)
        self.decide()

    def settle(self, waves=3, alive=()):
        """Let all that runs end, a few times over. Gives the maps that then run, by job."""
        self.decide()
        for _ in range(waves):
            self.now += 1
            for user in alive:
                self.scheduler.heard(user, Ping([user]), self.now)
            for run in list(self.runs):
                self.finish(run)
        return Counter(run.task.job for run in self.runs if run.task.kind == "map")

    def admitted(self):
        self.decide()
        return {job.id for job in self.scheduler.jobs.values() if job.admitted}


@pytest.mark.parametrize(
    ("places", "admitted"),
    [
        ([0.9], [0]),
        ([0.9, 0.9], [0, 1]),
        ([0.1, 0.7, 0.5], [0, 2]),
        ([0.0, 0.1, 0.19, 0.2, *[0.5] * 6], [0, 1, 2]),
        ([0.9, 0.8, 0.7, 0.6, *[0.95] * 6], [2, 3]),
    ],
)
def test_a_node_takes_the_users_whose_share_it_is_in_and_at_least_two(places, admitted):
    node = Node(4)
    for number, place in enumerate(places):
        node.submit(str(number), f"user {number}", place=place)
    assert node.admitted() == set(map(str, admitted))


def test_a_job_grows_to_further_nodes_as_others_end():
    node = Node(4)
    for job, place in (("a", 0.0), ("b", 0.1), ("c", 0.9)):
        node.submit(job, job, place=place)
    assert node.admitted() == {"a", "b"}
    node.scheduler.heard("a", End("a", "succeeded"), node.now)
    assert node.admitted() == {"b", "c"}
    assert [(each.job, each.driver, each.text.split()[0]) for each in node.log] == [("a", "a", "succeeded")]


def test_many_jobs_of_one_user_take_one_share_of_the_cores():
    node = Node(8)
    for number in range(4):
        node.submit(f"many {number}", "many")
    node.submit("one", "one")
    assert node.settle() == {"one": 4, **{f"many {number}": 1 for number in range(4)}}
    assert (node.statuses["one"].cores, node.statuses["many 0"].cores) == (4, 1)


def test_a_user_with_fewer_nodes_gets_more_of_each():
    node = Node(8)
    node.submit("wide", "wide", nodes=30)
    node.submit("narrow", "narrow", nodes=10)
    assert node.settle() == {"wide": 2, "narrow": 6}
    assert node.statuses["wide"].work.for_other_jobs_s > 0 == node.statuses["wide"].work.for_memory_s


def crowded_node():
    node = Node(16)
    for user in "abc":
        node.submit(user, user)
    for _ in range(8):
        node.settle(waves=1, alive="abc")
    return node


@pytest.mark.parametrize(("count", "first_wave"), [(70, 8), (500, 8), (1200, 8), (1300, 4), (5000, 4)])
def test_on_a_crowded_node_a_short_call_has_a_head_start_that_ends_and_starves_nobody(count, first_wave):
    node, users = crowded_node(), [*"abc", "new"]
    node.submit("new", "new", count=count)
    waves = [node.settle(waves=1, alive=users) for _ in range(6)]
    assert waves[0]["new"] == first_wave
    assert sorted(waves[0][user] for user in "abc") == [(16 - first_wave + turn) // 3 for turn in range(3)]
    assert all(wave[user] for wave in waves for user in users)
    assert waves[-1] == dict.fromkeys(users, 4)


def test_a_stream_of_short_calls_gets_no_more_than_about_an_equal_share():
    node, taken = crowded_node(), 0
    for number in range(12):
        node.submit(f"call {number}", "new", count=16)
    for _ in range(30):
        node.scheduler.heard("new", Ping([f"call {number}" for number in range(12)]), node.now)
        taken += sum(tasks for job, tasks in node.settle(waves=1, alive="abc").items() if job not in "abc")
    assert 4 <= taken / 30 <= 6


def test_a_job_whose_tasks_take_the_whole_node_takes_turns_with_a_full_wave_of_another():
    node, seen = Node(4), set()
    node.submit("wide", "wide", threads=4)
    node.submit("narrow", "narrow")
    for _ in range(6):
        seen.add(tuple(node.settle(waves=1).items()))
    assert seen == {(("wide", 1),), (("narrow", 4),)}


def test_models_leave_room_for_the_shots_and_a_small_job_still_gets_in():
    node = Node(32, 128 * GB)
    for number in range(40):
        node.submit(str(number), str(number), model_bytes=2 * GB)
    assert 10 <= len(node.admitted()) <= 21
    node.submit("small", "small")
    assert "small" in node.admitted()


def test_a_large_job_is_not_kept_out_by_small_ones_that_came_after_it():
    node = Node(4, 100 * GB)
    for job, model_bytes in (("early", 100), ("also early", 100), ("large", 45 * GB), ("late", 100), ("later", 100)):
        node.now += 0.1
        node.submit(job, job, model_bytes=model_bytes)
        node.decide()
    assert node.admitted() == {"early", "also early", "late", "later"}
    node.scheduler.heard("early", End("early"), node.now)
    assert "large" in node.admitted()


def test_a_job_finishes_when_only_busy_nodes_that_had_not_taken_it_on_survive():
    jobs = [
        JobSpec(count, [0.5 * item for item in range(count + 1)], [2 * MB], MB, driver=user, model=user, starts_at=at)
        for user, (count, at) in enumerate([(40, 2.0), *[(300, 0.05)] * 7])
    ]
    world = World(Scenario(1, [NodeSpec(2, 100 * GB)] * 8, jobs, 1e9))
    hosts, ends, job_ended = [], [], world.job_ended

    def power_off_its_nodes():
        hosts.extend(index for index, machine in enumerate(world.machines) if "job0" in machine.host.jobs)
        faults.strike(world, Fault("power_off", "map", 0, None, tuple(hosts), 0))

    world.scenario.faults.append(Fault("power_off", "round", 1e9, None, (), 0))  # Items may be mapped twice.
    world.job_ended = lambda run, outcome: (ends.append(run.id), job_ended(run, outcome))
    world.clock.after(4, power_off_its_nodes)
    world.run_jobs()
    assert 0 < len(hosts) < 8
    assert ends[0] == "job0"


def test_items_begin_in_the_drivers_order():
    node = Node(6)
    node.submit("job", "user", count=8, order=[(6, 7), (2, 4), (3, 5)])
    node.decide()
    assert [run.task.span[0] for run in node.runs] == [6, 2, 3, 4, 0, 1]


def test_a_lost_callers_job_stops_mapping_and_is_kept_for_as_long_as_it_took():
    node = Node(2)
    node.submit("job", "user")
    node.settle(waves=8)
    done = node.scheduler.jobs["job"].folding.done()
    node.scheduler.driver_closed("user", node.now)
    node.now += RECONNECT_S + 3
    assert not node.settle(waves=0)
    node.scheduler.heard("user", Ping(["job"]), node.now)
    assert node.settle(waves=0) == {"job": 2}
    assert node.scheduler.jobs["job"].folding.done() == done != []
    node.scheduler.driver_closed("user", node.now)
    node.now *= 2
    assert node.admitted() == set()


@pytest.mark.parametrize(("irreplaceable", "kept_s"), [([], MOST_ORPHANED_S), ([1], LEAVE_OUT_S)])
def test_its_persisted_values_go_in_their_own_time_with_the_jobs_that_count_on_them(irreplaceable, kept_s):
    node, parcel = Node(2), Parcel(1, 0, 1, b"name", 100)
    node.submit("plain", "user")
    node.submit("persist", "user", keeps=1)
    node.settle(waves=40)
    node.scheduler.heard("user", Keep(irreplaceable=irreplaceable), node.now)
    node.scheduler.store.stored(node.scheduler.place_parcel("user", 100)[0], parcel)
    node.scheduler.driver_closed("user", node.now)
    node.now += kept_s - 1
    node.decide()
    assert parcel in node.scheduler.store.parcels("user")
    node.now += 1
    assert node.admitted() == (set() if irreplaceable else {"plain"})
    assert not node.scheduler.store.parcels("user")


@pytest.mark.parametrize("cores", [1, 7, 32, 128])
def test_a_lone_job_has_all_of_a_nodes_cores_at_every_size_of_a_cluster(cores):
    node = Node(cores)
    node.submit("job", "user")
    node.decide()
    job = node.scheduler.jobs["job"]
    for nodes in range(1, 2001):
        job.orders.nodes = nodes
        assert CoreShares(cores, [job]).tasks(job) == cores


@pytest.mark.parametrize(("nbytes", "kept"), [(1000, set()), (60 * MB, {"job"}), (10 * GB, {"job"})])
def test_a_lost_callers_job_is_kept_for_a_minute_if_it_has_fetched_a_large_global(nbytes, kept):
    node = Node(2)
    node.submit("job", "user")
    node.settle(waves=0)
    node.scheduler.place_answer("job", nbytes, is_last_resort=False)
    node.scheduler.driver_closed("user", node.now)
    node.now += NO_NODES_S / 2
    assert not node.settle(waves=0)
    assert node.admitted() == kept
    node.now += NO_NODES_S
    assert node.admitted() == set()


@pytest.mark.parametrize("need", [{"model_bytes": 7 * GB}, {"item_bytes": 3 * GB}], ids=["inputs", "workers"])
def test_ten_seconds_after_its_caller_is_lost_a_long_job_keeps_no_core_or_memory_from_another(need):
    node = Node(2, memory=10 * GB)
    node.submit("job", "user", model_bytes=7 * GB)
    node.settle(waves=60)
    node.scheduler.heard("user", Ping(["job"]), node.now)  # or its silence alone would free the memory
    node.scheduler.driver_closed("user", node.now)
    node.now += 7
    node.settle(waves=0)
    assert node.scheduler.jobs["job"].folding.done()
    node.submit("other", "other", **need)
    node.decide()
    node.now += 3
    assert node.settle(waves=0) == {"other": 2}


@pytest.mark.parametrize("callers", [("user", "user"), ("user", "colleague")])
def test_a_lost_callers_inputs_stay_beside_the_caches_share_while_it_may_return(callers):
    node = Node(2, memory=10 * GB)
    for job, caller in zip("ab", callers, strict=True):
        node.submit(job, caller, model_bytes=2 * GB)
    assert node.admitted() == {"a", "b"}
    for caller in callers:
        node.scheduler.driver_closed(caller, node.now)
    node.now += RECONNECT_S + 1
    assert node.admitted() == set()
    node.submit("other", "other")
    node.decide()
    node.scheduler.heard("other", End("other", "succeeded"), node.now)
    assert node.scheduler.ledger.cached_bytes >= 4 * GB
    node.now += NO_NODES_S
    node.decide()
    assert node.scheduler.ledger.cached_bytes <= 2.5 * GB


def test_a_worker_that_waits_for_a_silent_caller_gives_its_core_to_another_job():
    node = Node(1)
    node.submit("paused", "paused")
    node.decide()
    node.scheduler.asking(node.runs[0].worker, True)
    node.now += ABSENCE_S + 1
    node.submit("other", "other")
    assert node.settle(waves=0) == {"other": 1}


def test_a_broadcasts_buffers_count_while_the_node_fetches_or_relays():
    node, buffers = Node(1, memory=10 * GB), 29 * (8 << 20)
    scheduler = node.scheduler
    node.submit("job", "user", model_bytes=GB, chunk_bytes=8 << 20)
    scheduler.decide(0.0)
    fetching = scheduler.budget.free_bytes()
    scheduler.inputs_ready("job", 0.0)
    assert scheduler.budget.free_bytes() == fetching + buffers
    scheduler.relaying("job", True)
    assert scheduler.budget.free_bytes() == fetching


@pytest.mark.parametrize("dies", [True, False])
def test_a_task_within_its_estimate_waits_for_a_stopped_workers_memory_but_not_for_ever(dies):
    node = Node(2, memory=1000 * MB)
    node.submit("a", "a", item_bytes=380 * MB)
    node.decide()
    greedy, modest = (run.worker for run in node.runs)

    def decide(now):
        return [each for each in node.scheduler.decide(now) if isinstance(each, EndWorker | PauseWorker)]

    node.scheduler.measured(greedy, 700 * MB)
    node.scheduler.measured(modest, 200 * MB)
    assert decide(0.01) == [EndWorker(greedy), PauseWorker(modest, True)]
    node.scheduler.measured(modest, 200 * MB)
    assert decide(0.02) == []
    if dies:
        node.scheduler.worker_exited(greedy, None, "ended", 0.03)
    assert decide(0.03 if dies else 1.5) == [PauseWorker(modest, False)]


def test_a_head_start_starves_nobody_when_memory_allows_one_task():
    node, users, served = Node(8, memory=10 * GB), ["a", "b", "c"], Counter()
    for user in users:
        node.submit(user, user, count=20, item_bytes=GB)
    node.decide()
    for job in node.scheduler.jobs.values():
        job.worker_bytes = 6 * GB
    for _ in range(12):
        served.update(node.settle(1, alive=users).keys())
    assert min(served[user] for user in users) >= 3, served


def test_a_lower_job_is_not_admitted_into_the_memory_of_a_higher_ones_items():
    node = Node(4, memory=1500 * MB)
    node.submit("high", "high", item_bytes=250 * MB, priority=5)
    node.decide()
    node.submit("low", "low", model_bytes=900 * MB, priority=-5)
    node.submit("small", "small", priority=-5)
    assert node.settle() == {"high": 4}
    assert node.admitted() == {"high", "small"}
    node.scheduler.heard("high", End("high"), node.now)
    assert "low" in node.admitted()


def test_lower_items_get_only_the_memory_that_a_higher_job_could_not_use():
    node = Node(8, memory=10 * GB)
    node.submit("low", "low", item_bytes=GB)
    assert node.settle() == {"low": 8}
    node.submit("high", "high", item_bytes=4 * GB, priority=1)
    assert node.settle() == {"high": 2, "low": 1}


def test_a_lower_job_that_waits_for_room_holds_up_no_higher_one():
    node = Node(2, memory=10 * GB)
    node.submit("high", "high", item_bytes=2 * GB, priority=1)
    node.decide()
    node.scheduler.measured(node.runs[0].worker, 7 * GB)
    node.scheduler.jobs["high"].worker_bytes = 2 * GB
    node.submit("low", "low", model_bytes=3 * GB)
    node.decide()
    node.finish(node.runs[1])
    assert [run.task.job for run in node.runs] == ["high", "high"]


def test_an_ended_jobs_inputs_count_until_the_worker_that_has_them_is_between_tasks():
    node = Node(2, memory=10 * GB)
    node.submit("first", "user", model_bytes=7 * GB, count=2)
    node.decide()
    node.submit("long", "user", count=1)
    node.finish(node.runs[0])
    node.scheduler.heard("user", End("first"), node.now)
    node.submit("second", "user", model_bytes=7 * GB)
    assert node.admitted() == {"long"}
    node.settle(waves=1)
    assert "second" in node.admitted()


def test_a_silent_caller_keeps_no_memory_for_blocks_that_it_has_not_named():
    node = Node(4, memory=10 * GB)
    scheduler, blocks = node.scheduler, len(all_block_sizes([7 * GB]))
    scheduler.heard("paused", Admit("paused", 4, [7 * GB], 0, 0, 0, b"", 1), 0.0)
    scheduler.decide(0.0)
    node.now += ABSENCE_S + 1
    node.submit("other", "other", item_bytes=2 * GB)
    scheduler.decide(node.now)
    scheduler.inputs_ready("other", node.now)
    runs = [command for command in scheduler.decide(node.now) if isinstance(command, StartTask)]
    assert len(runs) == 4
    digests = b"".join(b"%d" % block + bytes(DIGEST_BYTES - len(str(block))) for block in range(blocks))
    scheduler.heard("paused", Names("paused", 0, digests), node.now)
    for run in runs:
        assert scheduler.budget.free_bytes() >= 0
        scheduler.task_done(run.task, run.worker, Form(8, b"sum", 8), 1.0, node.now)
        scheduler.decide(node.now)
    assert scheduler.jobs["paused"].pinned == blocks


def test_a_caller_that_is_back_and_no_longer_fits_waits_its_turn_and_stops_nobody():
    node = Node(4, memory=10 * GB)
    scheduler, blocks = node.scheduler, len(all_block_sizes([7 * GB]))
    scheduler.heard("paused", Admit("paused", 4, [7 * GB], 0, 0, 0, b"", 1), 0.0)
    scheduler.decide(0.0)
    node.now += ABSENCE_S + 1
    node.submit("other", "other", model_bytes=5 * GB)
    scheduler.decide(node.now)
    scheduler.inputs_ready("other", node.now)
    run, *_ = (command for command in scheduler.decide(node.now) if isinstance(command, StartTask))
    digests = b"".join(str(block).encode().ljust(DIGEST_BYTES) for block in range(blocks))
    scheduler.heard("paused", Names("paused", 0, digests), node.now)
    scheduler.task_done(run.task, run.worker, Form(8, b"sum", 8), 1.0, node.now)
    node.submit("tiny", "tiny")
    assert any(isinstance(command, StartTask) for command in scheduler.decide(node.now))
    assert scheduler.jobs["tiny"].admitted and not scheduler.jobs["paused"].pinned

    node.submit("later", "later", model_bytes=3 * GB)
    scheduler.decide(node.now)
    assert not scheduler.jobs["later"].admitted
    scheduler.heard("other", End("other", "succeeded"), node.now)
    node.decide()
    assert scheduler.jobs["paused"].pinned == blocks


def test_a_caller_that_is_back_runs_on_the_node_that_has_room():
    back = JobSpec(4, [0, 1, 2, 3, 4], [960 * MB], 8)
    long = JobSpec(4000, [0.2 * item for item in range(4001)], [720 * MB], 8, driver=1, model=1, starts_at=13)
    pause = Fault("pause_driver", "start", 0.05, 20, (), 0)
    world = World(
        Scenario(0, [NodeSpec(2, 1400 * MB), NodeSpec(2, 4 * GB)], [back, long], 1e9, 1e-4, [pause], heal_at=900)
    )
    world.run_jobs()
    assert [*world.ended] == ["job0", "job1"]


def test_two_callers_that_are_back_do_not_wait_for_each_other():
    """Each node has room for one of them, and takes the one that it hears first."""
    jobs = [JobSpec(4, [0, 1, 2, 3, 4], [GB], 8, driver=k, model=k, starts_at=0.05 + 15 * k) for k in range(2)]
    pauses = [Fault("pause_driver", "start", 0.05 + 15 * k, 30 - 15 * k, (), k) for k in range(2)]
    world = World(Scenario(0, [NodeSpec(2, 1800 * MB)] * 2, jobs, 1e8, 1e-4, pauses, heal_at=60))
    cuts = [(frozenset([world.machines[k]]), frozenset([world.drivers[k].machine])) for k in range(2)]
    world.clock.after(30.05, world.network.cuts.extend, cuts)
    world.clock.after(30.2, world.network.cuts.clear)
    world.run_jobs()
    assert world.clock.now < 60


def test_an_ended_jobs_inputs_count_while_a_worker_keeps_them_through_another_jobs_item():
    node = Node(1, memory=10 * GB)
    scheduler, kept = node.scheduler, {"first"}
    scheduler.workers.has_loaded = lambda _, job: job in kept
    node.submit("first", "user", model_bytes=7 * GB, count=1)
    node.settle(waves=1)
    scheduler.heard("user", End("first"), node.now)
    node.submit("long", "user", count=1)
    node.decide()
    node.submit("second", "user", model_bytes=7 * GB)
    assert node.admitted() == {"long"}
    kept.clear()
    node.now += 1
    assert node.admitted() == {"long", "second"}


def test_the_cache_keeps_to_a_quarter_however_many_callers_there_are():
    node = Node(2, memory=10 * GB)
    for user in "abcdef":
        node.submit(user, user, model_bytes=GB)
        assert node.admitted() == {user}
        node.scheduler.heard(user, End(user, "succeeded"), node.now)
    assert 2 * GB <= node.scheduler.ledger.cached_bytes <= 2.5 * GB


@pytest.mark.parametrize("endings", [("lost", "lost"), ("lost", "succeeded"), ("succeeded", "lost")], ids=str)
def test_only_the_last_large_inputs_stay_beyond_the_quarter_also_of_lost_callers(endings):
    node = Node(2, memory=10 * GB)
    for user, ending in zip("ab", endings, strict=True):
        node.submit(user, user, model_bytes=3 * GB)
        assert node.admitted() == {user}
        if ending == "lost":
            node.scheduler.driver_closed(user, node.now)
            node.now += RECONNECT_S + 1
        else:
            node.scheduler.heard(user, End(user, ending), node.now)
        assert node.admitted() == set()
    assert node.scheduler.ledger.cached_bytes == 3 * GB


def seconds_of_the_first(jobs, *faults):
    """On six nodes of two workers."""
    world = World(Scenario(0, [NodeSpec(2, 4 * GB)] * 6, jobs, 50 * MB, faults=[*faults], heal_at=900))
    world.start()
    world.clock.run(600, until=lambda: "job0" in world.ended)
    return world.clock.now


def callers_job(caller, count, item_s, **options):
    return JobSpec(count, [item_s * n for n in range(count + 1)], [1000], 1000, driver=caller, model=caller, **options)


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_short_call_does_not_take_the_share_that_it_had_before_nodes_were_lost(kind):
    """It would take 8 s on both of the cores that are left, and 30 s on a quarter of them."""
    jobs = [callers_job(0, 30, 0.5), *(callers_job(caller, 400, 0.5) for caller in (1, 2, 3))]
    assert 18 < seconds_of_the_first(jobs, Fault(kind, "map", 0.3, None, (1, 2, 3, 4, 5), 0)) < 35


def test_new_nodes_relieve_a_shared_survivor_although_a_wrong_hint_calls_one_item_very_long():
    hint, loss = np.array([1e4] + [1.0] * 38), Fault("kill", "map", 3, 3, (1, 2, 3, 4, 5), 0)
    jobs = ([callers_job(0, 39, 1.5, costs=each), callers_job(1, 1000, 0.5)] for each in (None, hint))
    plain_s, hinted_s = (seconds_of_the_first(each, loss) for each in jobs)
    assert hinted_s < 1.5 * plain_s
