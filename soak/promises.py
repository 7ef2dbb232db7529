"""One function for each promise in promises.md. It yields, for each case that it judged, "" or what is wrong."""

import re
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import combinations, pairwise

from soak import reference
from soak.features import LINK_NAME
from soak.history import AFTERMATH_S, Attempt, Call, History
from soak.jobs import ARRAY_KINDS, METERED_MODEL_BYTES, MIB, state_name
from soak.record import Event
from soak.story import name_of
from soak.work import REFUSED_HABITS, is_bad
from testbed.sickness import IN_FN, SICKNESSES

Findings = Iterator[str]

LONGEST_CALL_S = 150.0
LONGEST_CALM_S = 60.0  # of that, with no fault in force
SPILL_S = 0.005  # and for each item's folder and file, on a busy disk
PROMPT_S = 2.0
FREED_S = 10.0
REJOIN_S = 10.0
NOTICED_S = 3.0  # silence is suspected after at most 2.5 s
LASTING_S = 8.0
NODE_LOSSES = ("killed", "many killed", "powered off", "terminated", "drained", "paused", "isolated", *SICKNESSES)
NODE_LOSSES += ("terminated with its workers",)
WORKER_FAULTS = (
    "worker killed",
    "one mount lost",
    "temporary files removed",
    *IN_FN,
)  # under these a node still answers
STRIPED_KINDS = ("striped", "maximum", "container", "window", "unseeded")
LEAST_UPDATES_A_SECOND = 3
CODE_BYTES = 64 << 10  # fn and op, which differ from job to job
LINE_BYTES = 64  # stripes are padded to this
ROOM_FOR_ALL_MODELS_BYTES = 10**9  # a smaller node may rightly evict one driver's model for the others'
CHECKING_PROCESSES = 8
IDLE_PROCESSES = 2  # the node, and the one that forks its workers
IDLE_DESCRIPTORS = 64
IDLE_BYTES = 200 * MIB


def _unless(kept: object, subject: object, complaint: str) -> str:
    return "" if kept else f"{subject}: {complaint}"


def _all_hold(facts: dict[str, object], subject: object) -> str:
    """Each fact is keyed by what to say if it is false."""
    return _unless(all(facts.values()), subject, "; ".join(text for text, true in facts.items() if not true))


def _ending(call: Call) -> str:
    return f"{call.error['types'][0]}: {call.error['message']}" if call.error else "a result"


def _ended_with(history: History, trouble: str) -> list[Call]:
    """An `fn` that writes may be refused before its trouble comes."""
    ended = (call for call in history.calls if call.spec["trouble"] == trouble and "end" in call.later)
    return [call for call in ended if not (call.spec["habit"] in REFUSED_HABITS and call.raised("ImpureFunction"))]


def _blames_an_item(call: Call) -> bool:
    return call.raised("WorkerCrashed") or (call.raised("OSError") and not call.raised("JobError"))


def _running_s(history: History, call: Call, since: float) -> float:
    stop = min(call.stop, history.last_seen(call.driver))
    return stop - since - history.stalled_s(call.driver, since, stop)


def same_bits(history: History) -> Findings:
    sound = (call for call in history.succeeded if call.spec["bad_item"] is None or call.spec["replaced"])
    calls = [call for call in sound if call.spec["habit"] not in REFUSED_HABITS]
    with ProcessPoolExecutor(CHECKING_PROCESSES) as pool:
        for call, right in zip(calls, pool.map(reference.expected, [call.spec for call in calls]), strict=True):
            yield _unless(call.result == right, call, f"the result is {call.result}, but the tree gives {right}")


def one_attempt_in_every_cell(history: History) -> Findings:
    for call in (call for call in history.succeeded if call.spec["kind"] == "unseeded"):
        draws = call.later["end"]["draws"]
        yield _unless(draws == 1, call, f"its cells hold {draws} different sums of draws")


def impure_fn_is_caught(history: History) -> Findings:
    """Only a call's own trouble, or an error that `sick_nodes_end_no_job` judges, may come before the refusal."""
    for call in (call for call in history.calls if call.spec["habit"] in REFUSED_HABITS and "end" in call.later):
        if call.result or call.raised("ImpureFunction") or not (call.spec["trouble"] or _blames_an_item(call)):
            named = call.raised("ImpureFunction") and state_name(call.spec) in call.error["message"]
            yield _unless(named, call, _ending(call))


def writable_result(history: History) -> Findings:
    for call in history.succeeded:
        yield _unless(call.later["end"]["writable"], call, "the result is read-only")


def no_hang(history: History) -> Findings:
    for call in history.calls:
        took_s = _running_s(history, call, call.start)
        if "end" in call.later or history.was_killed(call.driver):
            calm_s = min(history.calm_s(call), took_s) if history.faults and "end" in call.later else 0
            in_time = took_s <= LONGEST_CALL_S and calm_s <= LONGEST_CALM_S + SPILL_S * call.spec["count"]
            yield _unless(in_time, call, f"it took {took_s:.0f} s, {calm_s:.0f} s of them with no fault")
        else:
            yield f"{call}: it had not ended after {took_s:.0f} s, when the record stops"
    exited = {event["driver"] for event in history.events["exit"]}
    for driver in (event["driver"] for event in history.events["start"]):
        yield _unless(driver in exited or history.was_killed(driver), f"driver {driver}", "it did not exit in order")


def finishes(history: History) -> Findings:
    for call in _ended_with(history, ""):
        if not _blames_an_item(call) and call.spec["habit"] not in REFUSED_HABITS:
            yield _unless(call.result, call, _ending(call))


def sick_nodes_end_no_job(history: History) -> Findings:
    """One node is always healthy, so only an item that crashes everywhere may be blamed."""
    for call in (call for call in history.calls if "end" in call.later and call.spec["trouble"] != "crashes"):
        kinds = {fault["kind"] for fault in history.faults_during(call.start, call.stop)}
        if _blames_an_item(call) or kinds.intersection(WORKER_FAULTS):
            yield _unless(not _blames_an_item(call), call, _ending(call))


def _may_be_unheard(history: History, call: Call, hosts: set[str], at: float) -> bool:
    """Whether the call's driver may have been out of touch with one of these hosts."""
    nodes = {event["addresses"][host] for event in history.events["hosts"] for host in hosts}
    driver = history.start_of(call.driver)["host"]
    return bool(history.stalled_s(call.driver, at - AFTERMATH_S, at)) or any(
        fault["kind"] not in (*WORKER_FAULTS, "drained")
        and (nodes & set(fault["nodes"]) or driver in fault.get("drivers", ()))
        and at <= fault["at"] + max(NOTICED_S, fault["at"] - fault["start"])  # TCP may back off for as long again
        for fault in history.faults_during(at, at)
    )


def _overlap(history: History, call: Call, item: int, first: Attempt, second: Attempt) -> str:
    """Only a fault that began before the second attempt can have caused it."""
    if first.stop <= second.start or _may_be_unheard(history, call, {first.host, second.host}, second.start):
        return ""
    began = f"item {item} began on {second.host} at {second.start:.3f}"
    return f"{call}: {began}, but ran on {first.host} from {first.start:.3f} to {first.stop:.3f}"


def attempts_never_overlap(history: History) -> Findings:
    """Each item that was begun more than once is a case."""
    for call in history.calls:
        for item, attempts in history.attempts[call.spec["seed"]].items():
            if len(attempts) > 1:
                yield max(_overlap(history, call, item, *pair) for pair in combinations(sorted(attempts), 2))


def _mapped_after(call: Call, at: float) -> bool:
    """Otherwise it may have needed nothing more of any node."""
    activities = (activity for node in call.nodes for activity in node["timeline"])
    is_new = call.start >= at and any(node["items_mapped"] for node in call.nodes)
    return is_new or any(each["kind"] == "redo" and call.start + each["stop_s"] > at for each in activities)


def _link_mapped_after(history: History, link: Event, at: float) -> bool:
    """The same of a link. It has no report, so the workers' record shows what it did again."""
    by_item = history.attempts[link["chain"]["seed"]].values()
    starts = ([each.start for each in attempts if link["start"] <= each.start <= link["at"]] for attempts in by_item)
    return link["start"] >= at or any(len(each) > 1 and max(each) > at for each in starts)


def goes_on_without_the_lost(history: History) -> Findings:
    """Every fault is undone in the end, so `finishes` would pass an engine that only waits for that."""
    for fault in history.faults:
        start, stop = fault["start"], fault["at"]
        together = [other for other in history.faults if other["start"] < stop and start < other["at"]]
        if stop - start >= LASTING_S and all(other["kind"] in NODE_LOSSES for other in together):
            ended = (call for call in history.succeeded if start + NOTICED_S < call.stop < stop)
            links = (link for link in history.events["link"] if start + NOTICED_S < link["at"] < stop)
            went_on = any(_mapped_after(call, start) for call in ended)
            went_on |= any("error" not in link and _link_mapped_after(history, link, start) for link in links)
            yield _unless(went_on, name_of(fault), f"no job was done in its {stop - start:.0f} s")


def nodes_come_back(history: History) -> Findings:
    everyone = {node for fault in history.faults for node in fault["nodes"]}
    for call in (call for call in history.succeeded if call.report and history.was_healthy(call)):
        since = max((fault["at"] for fault in history.faults if fault["at"] <= call.start), default=call.start)
        if call.start - since >= REJOIN_S:
            missing = everyone - {node["address"] for node in call.nodes if node["outcome"] == "ok"}
            yield _unless(
                not missing, call, f"{sorted(missing)} unused {call.start - since:.0f} s after the last fault"
            )


def errors_explain(history: History) -> Findings:
    drawn = r"|yielded (1 item$|[\d,]+ items)"
    for call in history.calls:
        wording = {
            "JobTimeout": rf"\d+ of {call.spec['count']} items" + drawn * bool(call.spec["item_words"]),
            "InputTooLarge": r"[\d.]+ [kMG]B.*[\d.]+ [kMG]B",
            "WorkerCrashed": r"signal 9",
        }
        for name in filter(call.raised, wording):
            is_typed = call.raised("JobError") and (name != "JobTimeout" or call.raised("TimeoutError"))
            yield _unless(is_typed and re.search(wording[name], call.error["message"]), call, _ending(call))


def exception_named(history: History) -> Findings:
    for call in _ended_with(history, "raises"):
        named = rf"(?s)in map_item.*\bitem {call.spec['bad_item']}\b.*\bnode \S+:\d+"
        if call.raised("BadShot"):
            yield _unless(re.search(named, call.error["traceback"]), call, "the traceback, item or node is missing")
        else:
            yield f"{call}: {_ending(call)}"


def crash_named(history: History) -> Findings:
    for call in _ended_with(history, "crashes"):
        named = call.raised("WorkerCrashed") and re.search(rf"\bitem {call.spec['bad_item']}\b", call.error["message"])
        yield _unless(named, call, f"item {call.spec['bad_item']} crashes, but it ended with {_ending(call)}")


def errors_come_in_place(history: History) -> Findings:
    for call in (*_ended_with(history, "raises"), *_ended_with(history, "crashes")):
        if call.spec["imap"]:
            count, due = call.later["yielded"]["values"], call.spec["bad_item"]
            yield _unless(count == due, call, f"the error of item {due} came after {count} values")


def only_bad_items_replaced(history: History) -> Findings:
    for call in (call for call in history.succeeded if call.report):
        listed = sorted(map(int, call.report["bad_items"]))
        due = [index for index in range(call.spec["count"]) if call.spec["replaced"] and is_bad(call.spec, index)]
        if listed or due:
            yield _unless(listed == due, call, f"the report lists items {listed} as bad, and not {due}")


def saves_are_kept(history: History) -> Findings:
    """Calls with one seed and one input file are one job, which was repeated after its driver was killed."""
    saved: dict[tuple[int, str], int] = {}
    for call in sorted((call for call in history.calls if call.spec["saved"]), key=lambda call: call.start):
        job = call.spec["seed"], call.spec["file"]
        if (before := saved.get(job, 0)) and call.report:
            resumed, notes = call.report["items_resumed"], call.report["checkpoint_notes"]
            yield _unless(resumed >= before, call, f"it resumed {resumed} items of {before} that were saved: {notes}")
        saved[job] = max(before, call.later.get("saved", {}).get("items", 0))


def outputs_are_there(history: History) -> Findings:
    for call in (call for call in history.calls if "outputs" in call.later):
        missing = call.later["outputs"]["missing"]
        yield _unless(not missing, call, f"its result came without the output of items {missing}")


def rows_are_there(history: History) -> Findings:
    """Only a fault, a restart or `on_error` can have an item mapped twice."""
    for call in (call for call in history.calls if "rows" in call.later):
        rows = call.later["rows"]
        may_repeat = call.spec["replaced"] or call.spec["saved"] or not history.was_healthy(call)
        facts = {
            f"its result came without the rows of items {rows['missing'][:20]}": not rows["missing"],
            f"{rows['repeated']} rows came twice": may_repeat or not rows["repeated"],
        }
        yield _all_hold(facts, call)


def chains_grow(history: History) -> Findings:
    for link in history.events["link"]:
        subject = f"driver {link['driver']}, link {link['chain']['links']} of {link['chain']['seed']}"
        took_s = link["at"] - link["start"] - history.stalled_s(link["driver"], link["start"], link["at"])
        if error := link.get("error"):
            yield f"{subject}: {error['types'][0]}: {error['message']}"
        else:
            is_right = all(value == reference.expected_value(link["chain"], index) for index, value in link["fetched"])
            facts = {f"it took {took_s:.0f} s": took_s <= LONGEST_CALL_S, "a fetched value is wrong": is_right}
            yield _all_hold(facts, subject)


def chains_are_freed(history: History) -> Findings:
    """Values are needed while their driver lives and has a chain, and by a call that still reads a released one."""
    for status in history.events["status"]:
        at = status["asked_at"]
        for node, held in ((row, each) for row in status["nodes"] for each in row.get("persisted", ())):
            driver = history.driver_named(held["owner"])
            changes = [
                each for each in history.events["chain"] if each["driver"] == driver and each["at"] <= status["at"]
            ]
            reading = (call.stop for call in history.by_driver[driver] if call.spec["chain"] and call.start <= at)
            needed = at if changes[-1]["is_held"] else max([changes[-1]["at"], *reading])
            if (needed := min(needed, history.last_seen(driver))) < at:
                late_s = at - needed - history.stalled_s(driver, needed, at)
                in_time = late_s <= (FREED_S if history.faults else LONGEST_CALL_S)
                excused = _may_not_have_heard(history, driver, node["address"], at)
                yield _unless(in_time or excused, node["address"], f"held {held} for {late_s:.0f} s too long")


def target_is_never_torn(history: History) -> Findings:
    """`same_bits` judges what a call with a result has left there."""
    for call in (call for call in history.calls if "target" in call.later and "end" in call.later):
        target, notes = call.later["target"], call.error["traceback"] if call.error else ""
        is_late = call.raised("KeyboardInterrupt") and "out= is as it was" not in notes  # it may come after the call
        facts = {
            f"it changed, though the call ended with {_ending(call)}": call.result or target["is_untouched"],
            "it is marked as unfinished": not target["is_marked"],
            "staged files are left": not (target["is_staged"] and call.result and history.was_healthy(call)),
        }
        yield "" if is_late or "out= was being written" in notes else _all_hold(facts, call)


def drains_end(history: History) -> Findings:
    for fault in (fault for fault in history.faults if fault["kind"] == "drained"):
        yield _unless(fault["statuses"] == [0, 0], fault["nodes"], f"the command and node exited {fault['statuses']}")


def crash_tried_twice(history: History) -> Findings:
    for call in _ended_with(history, "crashes"):
        if history.faults and history.was_healthy(call) and len(call.nodes) > 1:
            crashes = [node["worker_crashes"] for node in call.nodes if node["worker_crashes"]]
            yield _unless(sum(crashes) >= 3 and len(crashes) >= 2, call, f"it failed after crashes of {crashes} a node")


def refused_at_submit(history: History) -> Findings:
    for call in _ended_with(history, "too large"):
        took_s = _running_s(history, call, call.start)
        at_once = took_s <= PROMPT_S or not history.was_healthy(call)  # it may first have to reach a node
        yield _unless(call.raised("InputTooLarge") and at_once, call, f"{_ending(call)} after {took_s:.1f} s")


def timeout_bounds(history: History) -> Findings:
    for call in _ended_with(history, "timeout"):
        limit_s = call.spec["stop_after_s"]
        in_time = _running_s(history, call, call.start) <= limit_s + PROMPT_S
        fair = call.result or (call.raised("JobTimeout") and call.stop - call.start >= limit_s)
        yield _unless(in_time and fair, call, f"{_ending(call)} after {call.stop - call.start:.2f} s of {limit_s} s")


def cancel_stops(history: History) -> Findings:
    for call in _ended_with(history, "cancel"):
        if (cancel := call.later.get("cancel")) and cancel["accepted"]:
            took_s = _running_s(history, call, cancel["at"])
            error = "KeyboardInterrupt" if call.spec["blocking"] else "CancelledError"
            yield _unless(call.raised(error) and took_s <= PROMPT_S, call, f"{_ending(call)}, {took_s} s")
        else:
            yield _unless(call.result, call, f"not cancelled, but {_ending(call)}")


def _lives(history: History, call: Call, address: str) -> int:
    """A node whose restart ended before the call is one node, not two."""
    faults = history.faults_during(call.start, call.stop)
    return 1 + sum(fault["restarts"] for fault in faults if address in fault["nodes"] and fault["at"] >= call.start)


def model_once_by_report(history: History) -> Findings:
    """A report lists each life of a restarted node on its own."""
    for call in history.succeeded:
        for node in call.nodes:
            received, model = node["model_bytes_received"], call.report["model_bytes"]
            yield _unless(received <= model, call, f"{node['address']} received {received} bytes of {model}")


def model_once_by_kernel(history: History) -> Findings:
    """A metered call runs alone, so all that a host received meanwhile is its, or a killed driver's last call's."""
    metered = [call for call in history.calls if call.spec["metered"]]
    abandoned = [call for call in metered if "end" not in call.later]
    for call in metered:
        if not (call.result and (received := history.received(call.start, call.stop))):
            continue
        model = call.spec["model"]["bytes"]
        # Nodes keep a dead driver's job for a moment, and those that were behind go on fetching from the others.
        dead = [each for each in abandoned if 0 <= call.start - history.last_seen(each.driver) <= AFTERMATH_S]
        for node, count in received.items():
            lacked = sum(
                max(each.spec["model"]["bytes"] - history.received(each.start, call.start).get(node, 0), 0)
                for each in dead
            )
            lives = _lives(history, call, node)
            yield _unless(count <= 1.1 * model * lives + lacked, call, f"{node} received {count / model:.2f} models")


def driver_link_spared(history: History) -> Findings:
    for call in history.succeeded:
        # A new driver's first calls begin before it has found every node.
        settled = call.start > history.by_driver[call.driver][0].start + AFTERMATH_S
        if call.report and settled and history.was_healthy(call) and not any(node["note"] for node in call.nodes):
            limits = {
                "driver_model_bytes_sent": call.report["model_bytes"],
                "driver_partial_bytes_received": -(-call.report["result_bytes"] // LINE_BYTES) * LINE_BYTES,
                "driver_bytes_relayed": 0,
            }
            if call.spec["saved"] or call.spec["imap"]:  # every save or value comes to the driver
                del limits["driver_partial_bytes_received"]
            yield _all_hold({f"{key} is {call.report[key]}": call.report[key] <= limits[key] for key in limits}, call)


def striped_if_elementwise(history: History) -> Findings:
    for call in (call for call in history.succeeded if call.report and call.report["reduction"] != "none"):
        due = {"striped" if call.spec["kind"] in STRIPED_KINDS else "whole"}
        if call.spec["kind"] == "list":
            due.add("gathered")
        due = {"whole", "gathered"} if call.spec["imap"] else due
        yield _unless(call.report["reduction"] in due, call, f"its reduction was {call.report['reduction']}")


def only_changes_travel(history: History) -> Findings:
    """Needs the faults, because a restart between two calls shows in neither's report."""
    nodes = (node for status in history.events["status"] for node in status["nodes"] if "error" not in node)
    small = {node["address"] for node in nodes if node["memory_bytes"] < ROOM_FOR_ALL_MODELS_BYTES}
    for before, call in (pair for calls in history.by_driver.values() for pair in pairwise(calls)):
        old, new = before.spec["model"], call.spec["model"]
        edits = len(new["edits"]) - len(old["edits"])
        if not (
            history.faults
            and before.result
            and call.result
            and call.report
            and new["seed"] == old["seed"]
            and edits in (0, 1)
        ):
            continue
        least_bytes = 16 * MIB if edits else MIB  # a tiny model is part of the pickle of fn
        if history.was_healthy(before) and history.was_healthy(call) and new["bytes"] >= least_bytes:
            had_it = {
                node["address"]
                for node in before.nodes
                if node["model_bytes_received"] + node["model_bytes_cached"] >= before.report["model_bytes"]
            } - small
            between = history.faults_during(before.stop, call.start)  # a chain's links may lie there
            had_it -= {node for fault in between if fault["restarts"] for node in fault["nodes"]}
            own_bytes = call.report["model_bytes"] - new["bytes"]  # fn, op and a work array
            for node in (node for node in call.nodes if node["address"] in had_it and before.stop < call.start):
                received, limit = node["model_bytes_received"], own_bytes + 0.05 * edits * new["bytes"]
                yield _unless(received <= limit, call, f"{node['address']} received {received} after {edits} edits")


def one_partial(history: History) -> Findings:
    for call in history.succeeded:
        waited = any(node["waited"] for node in call.nodes)  # so others took its items
        is_plain = not (call.spec["rebalance"] or call.spec["saved"] or call.spec["replaced"] == "crashes")
        if is_plain and not call.spec["imap"] and history.was_healthy(call) and not waited:
            for node in call.nodes:
                yield _unless(node["partials"] <= 1, call, f"{node['address']} gave {node['partials']} partials")
                if call.spec["kind"] in ARRAY_KINDS:
                    sent, limit = node["partial_bytes_sent"], 1.1 * call.report["result_bytes"] + 4096
                    yield _unless(sent <= limit, call, f"{node['address']} sent {sent} bytes, over {limit:.0f}")


def no_false_suspicion(history: History) -> Findings:
    for call in history.succeeded:
        if history.faults and history.was_healthy(call):
            # A node that was restarted earlier may be listed, but it cannot have worked on this job.
            lost = [node["address"] for node in call.nodes if node["outcome"] != "ok" and node["items_mapped"]]
            crashes = sum(node["worker_crashes"] for node in call.nodes) * (call.spec["replaced"] != "crashes")
            yield _all_hold({f"{lost} lost with no fault": not lost, f"{crashes} workers crashed": not crashes}, call)


def report_adds_up(history: History) -> Findings:
    for call in (call for call in history.succeeded if call.report):
        report, count = call.report, call.spec["count"]
        phases, mapped = report["phases_s"].values(), sum(node["items_mapped"] for node in call.nodes)
        mapped += report["items_resumed"] + len(report["bad_items"])
        facts = {
            f"it counts {report['items']} items": report["items"] == count,
            f"its phases are {report['phases_s']}": min(phases) >= 0 and abs(sum(phases) - report["wall_s"]) < 1e-3,
            f"its wall time is {report['wall_s']}": 0 < report["wall_s"] <= call.stop - call.start + 0.1,
            f"its nodes mapped {mapped} of {count} items": mapped >= count or not history.was_healthy(call),
            "a node dropped out with no note": all(node["note"] for node in call.nodes if node["outcome"] != "ok"),
            f"it has {report['item_costs']} items' costs": report["item_costs"] == count,
            "no node gave a partial": report["items_resumed"] == count or any(node["partials"] for node in call.nodes),
        }
        yield _all_hold(facts, call)


def progress_ends(history: History) -> Findings:
    for call in (call for call in history.calls if "progress" in call.later):
        updates, count = call.later["progress"]["updates"], call.spec["count"]
        ends_right = (updates[-1:] == [["done", count]]) == bool(call.result)
        yield _unless(ends_right and all(0 <= done <= count for _, done in updates), call, f"updates {updates[-3:]}")


def progress_flows(history: History) -> Findings:
    for call in (call for call in history.succeeded if "progress" in call.later):
        took_s, updates = _running_s(history, call, call.start), len(call.later["progress"]["updates"])
        if took_s > PROMPT_S:
            yield _unless(updates >= LEAST_UPDATES_A_SECOND * took_s, call, f"{updates} updates in {took_s:.1f} s")


def within_memory(history: History) -> Findings:
    limits = {}
    for status in history.events["status"]:
        for node in (node for node in status["nodes"] if "error" not in node):
            used, cache, limit = node["memory_used_bytes"], node["cache_bytes"], node["memory_bytes"]
            limits[node["address"]] = max(limit, limits.get(node["address"], 0))
            most_cached = max(limit / 4, METERED_MODEL_BYTES + CODE_BYTES)  # the last inputs always stay
            facts = {f"uses {used} bytes": used <= limit, f"caches {cache} bytes": cache <= most_cached}
            yield _all_hold(facts, f"{node['address']} at {status['at']}")
    for call in history.succeeded:
        for node in (node for node in call.nodes if node["address"] in limits):
            peak = node["peak_memory_bytes"]
            yield _unless(peak <= limits[node["address"]], call, f"{node['address']} peaked at {peak} bytes")


def within_memory_by_kernel(history: History) -> Findings:
    for event in history.events["memory"]:
        peak, limit = event["peak_bytes"], event["limit_bytes"]
        yield _unless(peak <= limit, f"{event['address']} at {event['at']}", f"it had {peak} bytes of {limit}")


def _may_delay_news(fault: Event, address: str, at: float) -> bool:
    """A partition may have the driver on its small side. After a fault, TCP may back off for as long again."""
    in_the_way = address in fault["nodes"] or fault["kind"] == "partition"
    return in_the_way and fault["start"] <= at <= fault["at"] + max(FREED_S, fault["at"] - fault["start"])


def _may_not_have_heard(history: History, driver: str, address: str, at: float) -> bool:
    """A driver that dies while it is cut off never says so, and the node keeps what it has for a day."""
    moments = [at, history.last_seen(driver)] if history.was_killed(driver) else [at]
    return any(_may_delay_news(fault, address, moment) for fault in history.faults for moment in moments)


def ended_jobs_are_freed(history: History) -> Findings:
    """Each job that a node lists must be a call of its owner that ended at most a moment ago."""
    seen = {  # The last sighting of each job at work, and the last of it idle, since their limits differ.
        (job["id"], bool(job["running"])): (status["asked_at"], status["at"], node["address"], job)
        for status in sorted(history.events["status"], key=lambda status: status["asked_at"])
        for node in status["nodes"]
        for job in node.get("jobs", ())
        if not job["name"].endswith(LINK_NAME)  # `nothing_left` judges those
    }
    for at, answered_at, address, job in seen.values():
        driver = history.driver_named(job["owner"])
        calls = [call for call in history.by_driver.get(driver, ()) if call.spec["count"] == job["items"]]
        if stops := [min(call.stop, history.last_seen(driver)) for call in calls if call.start <= answered_at]:
            # A partition holds the news up, and only the record of faults would show one.
            limit_s = FREED_S if history.faults else LONGEST_CALL_S
            if not job["running"]:  # a killed driver's job is kept, but idle, for as long as it had run
                limit_s += max([0, *(max(stops) - call.start for call in calls if "end" not in call.later)])
            excused = _may_not_have_heard(history, driver, address, at)
            late_s = at - max(stops) - history.stalled_s(driver, max(stops), at)
            yield _unless(late_s <= limit_s or excused, address, f"held {job} for {late_s:.0f} s after it ended")


def nothing_left(history: History) -> Findings:
    for idle in history.events["idle"]:
        node = idle["status"]
        if "error" in node:
            yield f"{node['address']}: {node['error']}"
            continue
        facts = {
            f"it holds {node['jobs']}": not node["jobs"],
            f"it keeps {node['persisted']}": not node["persisted"],
            f"it has {idle['processes']} processes": idle["processes"] <= IDLE_PROCESSES + node["workers"],
            f"it has {idle['descriptors']} descriptors": idle["descriptors"] <= IDLE_DESCRIPTORS,
            f"it uses {idle['bytes']} bytes": idle["bytes"] <= node["cache_bytes"] + IDLE_BYTES,
        }
        yield _all_hold(facts, node["address"])
    for death in history.events["node died"]:
        yield f"{death['address']}: exited by itself with status {death['status']}"


PROMISES: list[Callable[[History], Findings]] = [
    same_bits,
    one_attempt_in_every_cell,
    impure_fn_is_caught,
    writable_result,
    no_hang,
    finishes,
    sick_nodes_end_no_job,
    attempts_never_overlap,
    goes_on_without_the_lost,
    nodes_come_back,
    errors_explain,
    exception_named,
    crash_named,
    crash_tried_twice,
    errors_come_in_place,
    only_bad_items_replaced,
    saves_are_kept,
    outputs_are_there,
    rows_are_there,
    chains_grow,
    chains_are_freed,
    target_is_never_torn,
    drains_end,
    refused_at_submit,
    timeout_bounds,
    cancel_stops,
    model_once_by_report,
    model_once_by_kernel,
    driver_link_spared,
    striped_if_elementwise,
    only_changes_travel,
    one_partial,
    no_false_suspicion,
    report_adds_up,
    progress_ends,
    progress_flows,
    within_memory,
    within_memory_by_kernel,
    ended_jobs_are_freed,
    nothing_left,
]
