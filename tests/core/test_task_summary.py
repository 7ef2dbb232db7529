"""What a node leaves out of its heartbeats, and what it never does."""

from collections import Counter
from dataclasses import replace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from simulator.scale import healthy_job
from simulator.scenario import FIRST_AS_IF_LARGE, Fault
from simulator.world import World
from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.messages import Admit, Orders, RetryPlan, Running, Status, Traffic, Work
from treefold._engine.core.summary import summarize, weights

ADMIT = Admit("job", 1 << 20, [0], 0, 0, 0, b"")


def summary_of(tasks, begun, admit=ADMIT, **plan):
    mapping = ranges.union(task.span for task in tasks if task.is_map)
    done, orders = (
        ranges.subtract([(0, begun)], mapping),
        Orders("job", 1, [(0, begun)], [], None, RetryPlan(**plan), None),
    )
    the_rest = 1.0, 0.0, [], [], None, Traffic(), Work()
    status = Status("job", 1, 0.0, "admitted", True, True, [], [], mapping, done, tasks, *the_rest)
    summarize(status, admit, orders)
    return status


def maps(items):
    return [Running((item, item + 1), item % 17, is_map=True) for item in items]


@given(st.sets(st.integers(0, 299), min_size=1))
def test_no_running_item_is_called_done_and_the_counts_are_exact(items):
    status = summary_of(maps(items), 300)
    assert all(ranges.contains(status.mapping, (item, item + 1)) for item in items)
    assert ranges.subtract([(0, 300)], status.mapping) == status.done
    assert ranges.size(status.done) + status.unlisted_items == 300 - len(items)
    assert sum(weights(status, ADMIT.sampled_tasks)) == len(status.running) + status.unlisted_tasks == len(items)
    assert max(task.age_s for task in status.running) == max(item % 17 for item in items)


def test_its_size_does_not_grow_with_the_workers():
    few, many = (len(msgspec.msgpack.encode(summary_of(maps(range(300, 300 + 2 * n, 2)), 9000))) for n in (16, 1024))
    assert many < 1.05 * few


@pytest.mark.parametrize(
    "oddity", [{"stopping_s": 1}, {"item_s": 31, "idle_s": 31}, {"item_s": 601}, {"is_map": False}], ids=str
)
def test_a_task_that_a_verdict_may_need_is_listed(oddity):
    odd = [msgspec.structs.replace(task, **oddity) for task in maps(range(100, 120))]
    status = summary_of(maps(range(64)) + odd, 200)
    assert status.unlisted_tasks and {*odd} <= {*status.running}


def test_nothing_is_left_out_during_retries_or_races():
    assert len(summary_of(maps(range(64)), 99, retried=[(5, 6)]).running) == 64
    assert len(summary_of(maps(range(64)), 99, msgspec.structs.replace(ADMIT, speculates=True)).running) == 64


def test_beats_keep_a_node_live_and_hide_neither_its_times_nor_its_pause():
    heard = Counter()

    class Counting(Coordinator):
        def __init__(self, admit, *args, **options):
            admit.status_s = 3.0
            super().__init__(admit, *args, **options)

        def heard(self, *args):
            heard["statuses"] += 1
            super().heard(*args)

        def heard_beat(self, *args):
            heard["beats"] += 1
            super().heard_beat(*args)

    pause = Fault("pause", "map", 12.0, 2.0, (0,), 0)
    scenario = replace(healthy_job(1, 2, 32, 5.0, "even", FIRST_AS_IF_LARGE), faults=[pause], heal_at=600)
    (world := World(scenario, coordinator_type=Counting)).run_jobs()
    (member,) = world.ended["job0"].coordinator.members.values()
    assert heard["beats"] > heard["statuses"]
    assert member.heard.pause[0] == pytest.approx(2.0, abs=0.4)
    assert member.pace.mapped_s == pytest.approx(160, abs=2)
    assert [doing for _, doing in member.timeline].count("silent") == 1


def test_a_node_that_is_running_out_or_idle_mostly_beats_but_tells_of_its_end_at_once():
    heard = Counter()

    def wall_s(status_s):
        class Counting(Coordinator):
            def __init__(self, admit, *args, **options):
                admit.status_s = status_s
                super().__init__(admit, *args, **options)

            def heard(self, *args):
                heard[status_s] += 1
                super().heard(*args)

        (world := World(healthy_job(3, 2, 4, 20.0, "even"), coordinator_type=Counting)).run_jobs()
        assert not any(member.past_causes for member in world.ended["job0"].coordinator.members.values())
        return world.clock.now

    assert wall_s(3.0) == pytest.approx(wall_s(0.0), abs=0.05)
    assert 3 * heard[3.0] < heard[0.0]
