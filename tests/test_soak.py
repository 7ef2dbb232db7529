"""A short soak keeps every promise, and the checker finds each violation planted in a sound record."""

import copy
import functools
import json
import multiprocessing
import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import treefold
from soak import features, jobs, reference, work
from soak.__main__ import soak
from soak.attempts import PULSE_S, attempt
from soak.check import describe, judge
from soak.client import Client
from soak.history import History
from soak.promises import PROMISES, chains_grow, target_is_never_torn
from soak.record import Recorder, fingerprint, read
from soak.story import story
from tests.memory.gauge import wait_until
from treefold._engine.wire.codec import Encoder

ROOT = Path(__file__).parent.parent
NODE = "10.0.0.1:7420"
HOSTS = {"host1": NODE, "host2": "10.0.0.2:7420", "host3": "10.0.0.3:7420"}
MODEL_BYTES = 16 * jobs.MIB
SPEC = {
    **jobs.draw(random.Random(0), None),
    **{"kind": "striped", "count": 7, "size": 1000, "item_words": 0, "item_s": 0, "initial": False},
    **{"trouble": "", "bad_item": None, "stop_after_s": None, "rebalance": False, "metered": False},
    **{"habit": "", "hint": "", "records": None, "replaced": "", "blocking": False, "imap": False},
    "model": {"seed": 1, "bytes": MODEL_BYTES, "texture": "noise", "edits": []},
}
CHAIN = {"seed": 3, "shape": (7, 10), "links": 2}
RIGHT = reference.expected(SPEC)
BASES = {"WorkerCrashed": ["JobError"], "InputTooLarge": ["JobError"], "JobTimeout": ["JobError", "TimeoutError"]}


@pytest.mark.timeout(600)
def test_a_short_soak_keeps_every_promise(tmp_path):
    soak(tmp_path, minutes=1, seed=1, nodes=4, drivers=3, mbit=1000)
    history = History(event for path in tmp_path.glob("*.jsonl") for event in read(path))
    verdict = judge(history)
    assert verdict.passed, describe(history, verdict)


@pytest.mark.parametrize(("out", "is_live"), [("array", False), ("zarr", False), ("array", True)])
def test_a_job_with_a_chain_a_stream_and_a_target_gives_the_references_bits(tmp_path, monkeypatch, out, is_live):
    """The short soak's seed draws none of these."""
    pytest.importorskip("zarr")
    monkeypatch.setattr("soak.client.CHAIN_SHARE", 1)
    monkeypatch.setattr(features, "draw_chain", lambda *_: CHAIN)
    monkeypatch.setattr(features, "draw_ways", lambda *_: SPEC | {"chain": CHAIN, "stream": True, "out": out})
    monkeypatch.setattr("soak.client.MOST_AT_ONCE", 1)
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        record = Recorder(tmp_path / "record", driver="d")
        Client(cluster, record, 0, False, None, None, None, None, False, tmp_path, is_live=is_live).run_batch()
    history = History(read(tmp_path / "record"))
    assert [call.result for call in history.calls] == [reference.expected(SPEC | {"chain": CHAIN})]
    assert [*chains_grow(history), *target_is_never_torn(history)] == [""] * 4


def test_the_checker_imports_nothing_of_treefold():
    script = "import sys, soak.check; sys.exit('treefold' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script], cwd=ROOT).returncode == 0


def test_the_reference_splits_after_the_largest_power_of_two():
    assert reference.tree(str, lambda left, right: f"({left}{right})", range(7)) == "(((01)(23))((45)6))"


def test_each_promise_is_listed():
    listing = (ROOT / "soak" / "promises.md").read_text()
    assert [promise.__name__ for promise in PROMISES if f"`{promise.__name__}`" not in listing] == []


@pytest.mark.parametrize("kind", jobs.KINDS)
def test_one_wrong_bit_in_the_model_changes_the_result(kind):
    spec, model = {**SPEC, "kind": kind}, jobs.make_model(SPEC["model"])
    model[-1] ^= np.uint64(1)
    job = jobs.build(spec, model, [], add=reference.add_leaves, window=reference.dense_window)
    value = reference.tree(job.fn, job.op, job.items)
    assert fingerprint(work.without_draws(value)[0] if kind == "unseeded" else value) != reference.expected(spec)


def test_a_changed_input_file_changes_the_result():
    assert reference.expected(SPEC | {"file": "changed"}) != RIGHT


def test_one_stale_word_in_a_long_list_changes_the_result():
    records = {"seed": 1, "shape": (9000, 2), "edits": []}
    spec = SPEC | {"kind": "hash", "count": 9000, "records": records}
    assert reference.expected(spec) != reference.expected(spec | {"records": records | {"edits": [123_456]}})


def test_cells_of_two_attempts_differ_only_in_their_draws():
    first = work.with_a_draw(1, 100)
    mixed = np.concatenate([first[:50], first[50:] + work.DRAW_UNIT])
    (kept, one), (same, two) = map(work.without_draws, (first, mixed))
    assert (one, two) == (1, 2) and np.array_equal(kept, same)


@pytest.mark.parametrize(("texture", "compresses"), [("noise", False), ("smooth", True), ("patchy", True)])
@pytest.mark.parametrize("seed", [2, 3])
def test_some_models_compress(texture, compresses, seed):
    model = jobs.make_model({"seed": seed, "bytes": jobs.MIB + 8, "texture": texture, "edits": []})
    assert model.nbytes == jobs.MIB + 8
    assert bool(Encoder().encode(model.data.cast("B")[: jobs.MIB])) == compresses


def error(name, message="", traceback=""):
    return {"types": [name, *BASES.get(name, ())], "message": message, "traceback": traceback}


class SoundRecord:
    """What one driver and one node would record. A call a second. One is hit by a fault, and one follows it."""

    def __init__(self):
        self.events, self.now = [], 0
        self.add("start", host="host0", pid=7)
        self.add("hosts", addresses=HOSTS)
        self.first, self.plain = self.call(received=MODEL_BYTES), self.call()
        self.attempt("host1", 1.1, 1.2, "alive")
        self.attempt("host2", 1.3, 1.4)
        place = "in map_item\nRaised by fn on item 3, on node 10.0.0.1:7420."
        self.raises = self.call(error("BadShot", traceback=place), trouble="raises", bad_item=3)
        loop = self.call(error("BadShot", traceback=place), trouble="raises", bad_item=3, imap=True)
        self.yielded = self.add("yielded", call=loop["call"]["call"], values=3)
        self.crashes = self.call(error("WorkerCrashed", "item 3: signal 9"), trouble="crashes", bad_item=3)
        self.crashed = [{"worker_crashes": 3, "address": NODE}, {"worker_crashes": 1, "address": "10.0.0.2:7420"}]
        self.add("report", call=self.crashes["call"]["call"], report={"nodes": self.crashed})
        self.too_large = self.call(error("InputTooLarge", "2 GB of 1 GB"), trouble="too large")
        self.timeout = self.call(error("JobTimeout", "0 of 7 items"), trouble="timeout", stop_after_s=0.4)
        self.cancel = self.call(error("CancelledError"), trouble="cancel")
        self.add("cancel", call=self.cancel["call"]["call"], accepted=True)
        self.add("counters", received={NODE: 0})
        self.now += 1
        self.metered = self.call(metered=True)
        self.counters = self.add("counters", received={NODE: MODEL_BYTES})
        tiny = {"count": 1, "model": {"seed": 2, "bytes": 800, "texture": "noise", "edits": []}}
        self.unseeded = self.call(kind="unseeded", **tiny)
        self.impure = self.call(error("ImpureFunction", "fn changes `state5`"), habit="impure", seed=5, **tiny)
        self.unlisted = self.call(error("ImpureFunction", "fn changes `state6`"), habit="work array", seed=6, **tiny)
        self.refilled = self.call(habit="listed work array", seed=7, **tiny)
        self.memory = self.add("memory", address=NODE, peak_bytes=10**9, limit_bytes=10**9, disk_bytes=0)
        saving, self.resumed = self.call(saved=True, **tiny), self.call(saved=True, **tiny)
        self.add("saved", call=saving["call"]["call"], items=1)
        self.resumed["report"]["items_resumed"] = 1
        self.outputs = self.add("outputs", call=self.plain["call"]["call"], missing=[])
        self.rows = self.add("rows", call=self.plain["call"]["call"], missing=[], repeated=0)
        self.replaced = self.call(replaced="raises", bad_item=0, **tiny)
        self.replaced["report"]["bad_items"] = {"0": "BadShot"}
        self.add("chain", is_held=True)
        fetched = [[1, reference.expected_value(CHAIN, 1)]]
        self.link = self.add("link", chain=CHAIN, start=self.now, fetched=fetched)
        self.add("chain", is_held=False)
        self.held = {"address": NODE, "error": "", "persisted": [{"owner": "me@host0, pid 7"}]}
        self.holding = self.add("status", asked_at=self.now + 1, at=self.now + 1, nodes=[self.held])
        clean = {"is_untouched": True, "is_marked": False, "is_staged": False}
        self.stored, self.kept = (
            self.add("target", call=c["call"]["call"], **clean) for c in (self.plain, self.raises)
        )
        for _ in range(16):
            self.call(**tiny)
        empty = {"address": NODE, "workers": 2, "memory_bytes": 10**9, "memory_used_bytes": 0, "cache_bytes": 0}
        self.node = {**empty, "jobs": [{"id": "a", "name": "", "owner": "me@host0, pid 7", "items": 1, "running": 0}]}
        self.add("status", asked_at=self.now, nodes=[self.node])
        self.idle = self.add(
            "idle", status={**empty, "jobs": [], "persisted": []}, processes=2, descriptors=20, bytes=0
        )
        self.now += 5
        self.hit = self.call()
        self.hit["node"]["note"] = "it went silent"
        self.now += 4
        self.fault = self.add("fault", kind="paused", start=self.now - 9, nodes=[NODE], restarts=False)
        self.now += 10
        self.last = self.call()
        self.delay_ending(self.last, 2)
        self.last["progress"]["updates"][:0] = [["map", 0]] * 20
        self.now += 3
        self.add("fault", at=self.now + 1, kind="crashing", start=self.now, nodes=[NODE], restarts=0)
        self.beside_the_sick = self.call()
        self.exit = self.add("exit")
        self.drain = {"event": "fault", "kind": "drained", "start": 998, "at": 999, "nodes": [], "statuses": [0, 0]}
        self.events.append(self.drain)

    def add(self, event, **fields):
        self.events.append({"event": event, "at": self.now, "driver": "d", **fields})
        return self.events[-1]

    def call(self, raised=None, received=0, **changes):
        spec, number = copy.deepcopy(SPEC | changes), len(self.events)
        events = {"call": self.add("call", call=number, spec=spec)}
        self.now += 0.5
        if raised:
            events["end"] = self.add("end", call=number, error=raised)
        else:
            result = reference.expected(spec) if "count" in changes else RIGHT
            events["end"] = self.add("end", call=number, result=result, writable=True, draws=1)
            events["progress"] = self.add("progress", call=number, updates=[["map", 0], ["done", spec["count"]]])
            events["node"] = {
                **{"address": NODE, "outcome": "ok", "note": "", "worker_crashes": 0, "timeline": [{"kind": "map"}]},
                **{"model_bytes_received": received, "model_bytes_cached": MODEL_BYTES - received},
                **{"partials": 1, "partial_bytes_sent": 4000, "items_mapped": spec["count"], "peak_memory_bytes": 0},
                "waited": False,
            }
            report = {"items": spec["count"], "wall_s": 0.5, "phases_s": {"map": 0.5}, "nodes": [events["node"]]}
            sizes = {"model_bytes": MODEL_BYTES, "result_bytes": 4000, "reduction": "striped", "rounds": 1}
            link = {"driver_model_bytes_sent": received, "driver_partial_bytes_received": 4000}
            events["report"] = report | sizes | link | {"driver_bytes_relayed": 0, "item_costs": spec["count"]}
            events["report"] |= {"reduction_reason": "", "bad_items": {}, "items_resumed": 0, "checkpoint_notes": []}
            self.add("report", call=number, report=events["report"])
        self.now += 0.5
        return events

    def attempt(self, host, start, stop, last="ended"):
        """At item 3. All calls have one seed, so it counts for each of them."""
        name = [SPEC["seed"], 3, host, 99, start]
        self.events += [
            {"event": "attempt", "at": at, "name": name, "state": state}
            for at, state in [(start, "began"), (stop, last)]
        ]

    def fail(self, call, *types):
        del call["end"]["result"]
        call["end"]["error"] = error(types[0], "signal 9") | {"types": list(types)}
        call["progress"]["updates"].pop()

    def without(self, *events):
        self.events = [event for event in self.events if event not in events]

    def delay_ending(self, call, seconds):
        """The driver ticks meanwhile, so it was not paused."""
        self.events += [{"event": "tick", "at": call["end"]["at"] + at, "driver": "d"} for at in range(seconds + 1)]
        call["end"]["at"] += seconds

    def verdict(self):
        return judge(History(sorted(self.events, key=lambda event: event["at"])))


def result_of(items, tree=reference.tree):
    job = jobs.build(SPEC, jobs.make_model(SPEC["model"]), [], add=None, window=None)
    return fingerprint(tree(job.fn, job.op, items))


def left_fold(fn, op, items):
    return functools.reduce(op, map(fn, items))


PLANTED = {
    "an error that overtakes a value": ("errors_come_in_place", lambda r: r.yielded.update(values=2)),
    "an item dropped": ("same_bits", lambda r: r.plain["end"].update(result=result_of(range(6)))),
    "an item twice": ("same_bits", lambda r: r.plain["end"].update(result=result_of([*range(7), 6]))),
    "another grouping": ("same_bits", lambda r: r.plain["end"].update(result=result_of(range(7), left_fold))),
    "a stale model": ("same_bits", lambda r: r.first["call"]["spec"]["model"]["edits"].append(5)),
    "halves of two attempts": ("one_attempt_in_every_cell", lambda r: r.unseeded["end"].update(draws=2)),
    "an impure fn passed": ("impure_fn_is_caught", lambda r: r.refilled["call"]["spec"].update(habit="impure")),
    "a lost update": ("impure_fn_is_caught", lambda r: r.refilled["call"]["spec"].update(habit="work array")),
    "a write with another error": (
        "impure_fn_is_caught",
        lambda r: r.unlisted["end"]["error"].update(types=["KeyError"]),
    ),
    "an impure variable not named": ("impure_fn_is_caught", lambda r: r.impure["end"]["error"].update(message="")),
    "a listed work array refused": ("finishes", lambda r: r.fail(r.refilled, "ImpureFunction", "JobError")),
    "memory that a node did not count": ("within_memory_by_kernel", lambda r: r.memory.update(peak_bytes=10**9 + 1)),
    "a read-only result": ("writable_result", lambda r: r.plain["end"].update(writable=False)),
    "no ending": ("no_hang", lambda r: r.without(r.raises["end"])),
    "a very late ending": ("no_hang", lambda r: r.delay_ending(r.raises, 200)),
    "a late ending with no fault": ("no_hang", lambda r: r.delay_ending(r.raises, 90)),
    "a driver that never exits": ("no_hang", lambda r: r.without(r.exit)),
    "a job given up": ("finishes", lambda r: r.fail(r.beside_the_sick, "NoNodesLeft", "JobError")),
    "a crash with no cause": ("sick_nodes_end_no_job", lambda r: r.crashes["call"]["spec"].update(trouble="")),
    "a node's crashes blamed": (
        "sick_nodes_end_no_job",
        lambda r: r.fail(r.beside_the_sick, "WorkerCrashed", "JobError"),
    ),
    "a node's mount blamed": ("sick_nodes_end_no_job", lambda r: r.fail(r.beside_the_sick, "OSError")),
    "a second copy": ("attempts_never_overlap", lambda r: r.attempt("host3", 1.35, 1.45)),
    "a second copy on one node": ("attempts_never_overlap", lambda r: r.attempt("host2", 1.35, 1.45)),
    "a copy that was killed at once": ("attempts_never_overlap", lambda r: r.attempt("host3", 1.35, 1.35, "began")),
    "a copy beside one that was killed": ("attempts_never_overlap", lambda r: r.attempt("host3", 1.15, 1.25)),
    "waiting for a lost node": ("goes_on_without_the_lost", lambda r: r.fault.update(start=r.now - 20, at=r.now - 12)),
    "only a job that needed no node": ("goes_on_without_the_lost", lambda r: r.hit["node"].update(items_mapped=0)),
    "a node never used again": ("nodes_come_back", lambda r: r.fault["nodes"].append("10.0.0.2:7420")),
    "a bare timeout": ("errors_explain", lambda r: r.timeout["end"]["error"].update(message="")),
    "an exception swallowed": ("exception_named", lambda r: r.plain["call"]["spec"].update(trouble="raises")),
    "the wrong item raised": ("exception_named", lambda r: r.raises["call"]["spec"].update(bad_item=33)),
    "the wrong item blamed": ("crash_named", lambda r: r.crashes["call"]["spec"].update(bad_item=33)),
    "one node's word": ("crash_tried_twice", lambda r: r.crashed[1].update(worker_crashes=0)),
    "Ctrl-C with another error": ("cancel_stops", lambda r: r.cancel["call"]["spec"].update(blocking=True)),
    "a late refusal": ("refused_at_submit", lambda r: r.delay_ending(r.too_large, 5)),
    "a late timeout": ("timeout_bounds", lambda r: r.delay_ending(r.timeout, 5)),
    "an early timeout": ("timeout_bounds", lambda r: r.timeout["call"]["spec"].update(stop_after_s=9)),
    "a slow cancel": ("cancel_stops", lambda r: r.delay_ending(r.cancel, 5)),
    "a reported resend": ("model_once_by_report", lambda r: r.hit["node"].update(model_bytes_received=MODEL_BYTES + 1)),
    "a hidden resend": ("model_once_by_kernel", lambda r: r.counters.update(received={NODE: 1.2 * MODEL_BYTES})),
    "a needless relay": ("driver_link_spared", lambda r: r.last["report"].update(driver_bytes_relayed=1)),
    "a second model sent": ("driver_link_spared", lambda r: r.last["report"].update(driver_model_bytes_sent=2 << 24)),
    "half a model more for a late node": (
        "driver_link_spared",
        lambda r: (
            r.last["report"].update(driver_model_bytes_sent=MODEL_BYTES + 1),
            r.last["node"].update(waited=True, model_bytes_received=1),
        ),
    ),
    "a sum merged whole": ("striped_if_elementwise", lambda r: r.plain["report"].update(reduction="whole")),
    "a cache miss": ("only_changes_travel", lambda r: r.plain["node"].update(model_bytes_received=MODEL_BYTES)),
    "a good item replaced": ("only_bad_items_replaced", lambda r: r.plain["report"].update(bad_items={"3": "OSError"})),
    "a bad item not listed": ("only_bad_items_replaced", lambda r: r.replaced["report"].update(bad_items={})),
    "a save lost": ("saves_are_kept", lambda r: r.resumed["report"].update(items_resumed=0)),
    "a save lost for a sick host": (
        "saves_are_kept",
        lambda r: r.resumed["report"].update(items_resumed=0, checkpoint_notes=["starting afresh: host5 is sick"]),
    ),
    "output lost": ("outputs_are_there", lambda r: r.outputs.update(missing=[3])),
    "a row lost": ("rows_are_there", lambda r: r.rows.update(missing=[3])),
    "a row doubled": ("rows_are_there", lambda r: r.rows.update(repeated=1)),
    "a link that fails": ("chains_grow", lambda r: r.link.update(error=error("InputChanged"))),
    "a value of an earlier link": ("chains_grow", lambda r: r.link.update(chain=CHAIN | {"links": 3})),
    "released values kept": ("chains_are_freed", lambda r: r.holding.update(asked_at=r.holding["at"] + 12)),
    "values left": ("nothing_left", lambda r: r.idle["status"].update(persisted=r.held["persisted"])),
    "a failed call that wrote": ("target_is_never_torn", lambda r: r.kept.update(is_untouched=False)),
    "a mark left": ("target_is_never_torn", lambda r: r.stored.update(is_marked=True)),
    "staged files left": ("target_is_never_torn", lambda r: r.stored.update(is_staged=True)),
    "a drain that fails": ("drains_end", lambda r: r.drain.update(statuses=[1, 0])),
    "two partials": ("one_partial", lambda r: r.plain["node"].update(partials=2)),
    "a partial sent twice": ("one_partial", lambda r: r.plain["node"].update(partial_bytes_sent=9000)),
    "a healthy node lost": ("no_false_suspicion", lambda r: r.plain["node"].update(outcome="lost", note="silent")),
    "another job's crash": ("no_false_suspicion", lambda r: r.plain["node"].update(worker_crashes=1)),
    "a short count": ("report_adds_up", lambda r: r.plain["node"].update(items_mapped=6)),
    "progress cut short": ("progress_ends", lambda r: r.plain["progress"]["updates"].pop()),
    "progress that stalls": ("progress_flows", lambda r: r.last["progress"].update(updates=[["done", 7]])),
    "too large a cache": ("within_memory", lambda r: r.node.update(cache_bytes=10**9 // 2)),
    "too high a peak": ("within_memory", lambda r: r.plain["node"].update(peak_memory_bytes=10**9 + 1)),
    "too much memory": ("within_memory", lambda r: r.node.update(memory_used_bytes=10**9 + 1)),
    "a job kept": ("ended_jobs_are_freed", lambda r: r.node["jobs"][0].update(items=SPEC["count"])),
    "workers left": ("nothing_left", lambda r: r.idle.update(processes=9)),
    "memory left": ("nothing_left", lambda r: r.idle.update(bytes=10**9)),
    "a node that died": ("nothing_left", lambda r: r.add("node died", address=NODE, status=1)),
}


def test_a_sound_record_passes_and_tries_every_promise():
    verdict = SoundRecord().verdict()
    assert verdict.passed
    assert all(verdict.judged.values())
    assert {promise for promise, _ in PLANTED.values()} == set(verdict.judged)


@pytest.mark.parametrize("violation", PLANTED)
def test_a_planted_violation_is_found(violation):
    promise, plant = PLANTED[violation]
    record = SoundRecord()
    plant(record)
    verdict = record.verdict()
    assert list(verdict.broken) == [promise]
    assert not verdict.passed


def test_a_broken_promise_comes_with_the_faults_and_calls_of_its_time():
    record = SoundRecord()
    record.hit["node"].update(items_mapped=0, timeline=[{"kind": "silent", "start_s": 0.1, "stop_s": 0.4}])
    history = History(sorted(record.events, key=lambda event: event["at"]))
    told = story(history, judge(history).broken["goes_on_without_the_lost"])
    assert told[1] == f"  0.0 to 9.0: paused, {NODE}"
    assert told[-1] == f"      {NODE} (ok; it went silent) mapped 0: silent 4.1 to 4.4"
    assert "\n".join(told) in describe(history, judge(history))


@pytest.mark.parametrize(
    ("fault", "is_excused"),
    [
        ({"kind": "paused", "nodes": [HOSTS["host2"]]}, True),
        ({"kind": "gray-out", "nodes": [HOSTS["host3"]]}, True),
        ({"kind": "driver paused", "drivers": ["host0"]}, True),
        ({"kind": "paused", "nodes": [NODE]}, False),
        ({"kind": "driver paused", "drivers": ["host9"]}, False),
        ({"kind": "crashing", "nodes": [HOSTS["host2"]]}, False),
        ({"kind": "paused", "nodes": [HOSTS["host2"]], "start": 1.36}, False),
        ({"kind": "paused", "nodes": [HOSTS["host2"]], "start": -3, "at": -2}, False),
        ({"kind": "paused", "nodes": [HOSTS["host2"]], "start": -9, "at": -4}, False),
    ],
    ids=str,
)
def test_only_silence_of_either_node_or_the_driver_excuses_an_overlap(fault, is_excused):
    record = SoundRecord()
    record.attempt("host3", 1.35, 1.45)
    record.events.append({"event": "fault", "start": 0.5, "at": 2, "nodes": [], "restarts": 0, **fault})
    assert ("attempts_never_overlap" not in record.verdict().broken) == is_excused


@pytest.mark.parametrize(
    ("starts", "counts"), [([-0.5, 1], True), ([1], False), ([-0.9, -0.5], False), ([-2, 1], False)]
)
def test_a_link_that_began_before_a_loss_counts_only_if_it_did_work_again(starts, counts):
    record = SoundRecord()
    record.hit["node"].update(items_mapped=0)
    lost_at = record.fault["start"]
    record.add("link", chain=CHAIN, start=lost_at - 1, at=lost_at + 5, fetched=[])
    for start in starts:
        record.add("attempt", at=lost_at + start, name=[CHAIN["seed"], 0, "host1", 1, lost_at + start])
    assert ("goes_on_without_the_lost" not in record.verdict().broken) == counts


@pytest.mark.parametrize(("node", "restarts"), [(NODE, 1), (NODE, 0), ("another", 1)])
def test_only_its_restart_between_two_calls_excuses_a_node_that_gets_the_model_again(node, restarts):
    record = SoundRecord()
    record.now += 20
    record.call()
    record.add("fault", at=record.now + 2, kind="killed", start=record.now + 1, nodes=[node], restarts=restarts)
    record.now += 20
    record.call(received=MODEL_BYTES)
    assert ("only_changes_travel" not in record.verdict().broken) == (node == NODE and restarts == 1)


def test_an_attempt_that_is_killed_is_recorded_up_to_its_death(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    spec = SPEC | {"straggler": 3}
    worker = multiprocessing.get_context("spawn").Process(target=attempt, args=(tmp_path, spec, abs, 3))
    worker.start()
    wait_until(lambda: any(len(read(path)) > 2 for path in tmp_path.glob("*.jsonl")))
    worker.kill()
    worker.join()
    events = read(next(tmp_path.glob("*.jsonl")))
    ((start, stop, _),) = History(events).attempts[SPEC["seed"]][3]
    assert start + PULSE_S < stop == events[-1]["at"]


def test_the_event_after_a_write_that_was_cut_short_is_read(tmp_path):
    events = [{"event": "attempt", "at": 1}, {"event": "end", "error": {"message": '{"event": "quoted"}'}}]
    lines = ['{"event": "attempt", "sta' + json.dumps(events[0]), json.dumps(events[1]), ""]
    (tmp_path / "record").write_text("\n".join(lines))
    assert read(tmp_path / "record") == events


def test_a_killed_driver_needs_no_endings():
    record = SoundRecord()
    record.without(record.raises["end"], record.exit)
    record.add("fault", kind="driver killed", start=record.now, nodes=[], restarts=False, pid=7)
    assert record.verdict().passed


@pytest.mark.parametrize(("models", "broken"), [(1.5, []), (1.7, ["model_once_by_kernel"])])
def test_a_killed_driver_excuses_only_what_a_node_lacked_of_its_model(models, broken):
    record = SoundRecord()
    start = record.metered["call"]["at"]
    record.add("counters", at=start - 0.9, received={NODE: -MODEL_BYTES // 2})
    record.add("start", at=start - 0.8, driver="dead", host="host1", pid=8)
    record.add("call", at=start - 0.8, driver="dead", call=0, spec=SPEC | {"metered": True})
    record.add("fault", at=start - 0.5, kind="driver killed", start=start - 0.6, nodes=[], restarts=False, pid=8)
    record.add("counters", at=start - 0.1, received={NODE: 0})
    record.add("counters", at=start, received={NODE: 0})
    record.counters["received"][NODE] = models * MODEL_BYTES
    assert list(record.verdict().broken) == broken


def test_a_fault_on_another_node_does_not_excuse_a_kept_job():
    record = SoundRecord()
    record.node["jobs"][0]["items"] = SPEC["count"]
    record.add("fault", at=25, kind="paused", start=24, nodes=["10.0.0.2:7420"], restarts=False)
    assert "ended_jobs_are_freed" in record.verdict().broken


@pytest.mark.parametrize(("after_s", "running", "is_freed"), [(29, 0, True), (31, 0, False), (29, 1, False)])
def test_a_killed_drivers_job_may_stay_idle_for_as_long_as_it_had_run(after_s, running, is_freed):
    record = SoundRecord()
    record.add("start", at=100, driver="dead", host="host1", pid=8)
    record.add("call", at=100, driver="dead", call=0, spec=SPEC)
    record.add("tick", at=120, driver="dead")
    record.add("fault", at=121, kind="driver killed", start=120, nodes=[], restarts=0, pid=8)
    job = {"id": "b", "name": "", "owner": "me@host1, pid 8", "items": SPEC["count"], "running": running}
    record.add("status", at=120 + after_s, asked_at=120 + after_s, nodes=[record.node | {"jobs": [job]}])
    record.add("status", at=149.5, asked_at=149.5, nodes=[record.node | {"jobs": [job | {"running": 0}]}])
    assert ("ended_jobs_are_freed" not in record.verdict().broken) == is_freed


def test_a_run_that_no_fault_hit_is_refused():
    record = SoundRecord()
    record.hit["node"]["timeline"] = [{"kind": "silent"}]
    assert record.verdict().refusals == ["no job that gave a result was hit by a fault"]


def test_a_run_where_little_succeeded_is_refused():
    record = SoundRecord()
    for _ in range(30):
        record.call(error("JobTimeout", "0 of 7 items"), trouble="timeout", stop_after_s=0.4)
    verdict = record.verdict()
    assert (verdict.broken, verdict.refusals) == ({}, ["only 27 of 65 calls gave a result"])


@pytest.mark.parametrize(("result", "status"), [(RIGHT, 0), ("wrong", 1)], ids=["right", "wrong"])
def test_the_command_needs_no_record_of_faults(tmp_path, result, status):
    record = SoundRecord()
    record.plain["end"]["result"] = result
    lines = [json.dumps(event) for event in record.events if event["event"] not in ("fault", "counters", "idle")]
    (tmp_path / "record").write_text("\n".join([*lines, '{"event": "cut sh']))
    done = subprocess.run([sys.executable, "-m", "soak.check", tmp_path / "record"], cwd=ROOT, capture_output=True)
    assert (done.returncode, done.stdout.split()[-1]) == (status, [b"PASSED", b"FAILED"][status])
