"""Holds a soak's records to each promise. Exits with 0 only if all were kept, and the run could have shown a break."""

import argparse
import statistics
import sys
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from soak.history import Call, History
from soak.jobs import DENSE_ELEMENTS
from soak.promises import PROMISES
from soak.record import read
from soak.story import story

LEAST_SUCCESSES = 20
LEAST_SUCCESS_SHARE = 0.5
SHOWN = 5


@dataclass(frozen=True)
class Verdict:
    judged: dict[str, int]
    broken: dict[str, list[str]]
    refusals: list[str]
    """Why the run proves too little."""

    @property
    def passed(self) -> bool:
        return not self.broken and not self.refusals


def judge(history: History) -> Verdict:
    findings = {promise.__name__: list(promise(history)) for promise in PROMISES}
    broken = {name: list(filter(None, found)) for name, found in findings.items() if any(found)}
    refusals = []
    if len(history.succeeded) < max(LEAST_SUCCESSES, LEAST_SUCCESS_SHARE * len(history.calls)):
        refusals.append(f"only {len(history.succeeded)} of {len(history.calls)} calls gave a result")
    if not any(call.was_hit for call in history.succeeded):
        refusals.append("no job that gave a result was hit by a fault")
    return Verdict({name: len(found) for name, found in findings.items()}, broken, refusals)


def describe(history: History, verdict: Verdict) -> str:
    endings = (call.error["types"][0] if call.error else "result" if call.result else "none" for call in history.calls)
    lines = [
        f"{len(history.calls)} calls by {len(history.by_driver)} drivers. Endings: {_tally(endings)}",
        f"Results by kind: {_tally(call.spec['kind'] for call in history.succeeded)}",
        f"Results by reduction: {_tally(call.report['reduction'] for call in history.succeeded if call.report)}",
        f"Results of jobs that a fault hit, by their reports: {sum(call.was_hit for call in history.succeeded)}",
        f"Results by feature: {_tally(name for call in history.succeeded for name in _features(call))}",
        f"Repairs of persisted values seen in status(): {len(_repairs(history))}",
        f"Seconds in which a node had spilled: {sum(each['disk_bytes'] > 0 for each in history.events['memory'])}",
        f"Faults: {_tally(fault['kind'] for fault in history.faults) or 'not recorded'}",
    ]
    if times := [call.stop - call.start for call in history.succeeded]:
        lines.append(f"Seconds to a result: median {statistics.median(times):.2f}, longest {max(times):.1f}")
        slowest = max(history.succeeded, key=history.calm_s)
        lines.append(f"Most seconds with no recorded fault in force: {history.calm_s(slowest):.1f}, by {slowest}")
    for name, cases in verdict.judged.items():
        wrong = verdict.broken.get(name, [])
        outcome = f"BROKEN in {len(wrong)} of {cases}" if wrong else f"kept in all {cases}" if cases else "not tried"
        lines += [f"{name:<26}{outcome}", *(f"    {each}" for each in wrong[:SHOWN])]
    lines += [f"Too weak a run: {refusal}" for refusal in verdict.refusals]
    lines += [line for wrong in verdict.broken.values() for line in story(history, wrong[:SHOWN])]
    return "\n".join([*lines, "PASSED" if verdict.passed else "FAILED"])


def check(paths: Iterable[Path]) -> bool:
    history = History(event for path in paths for event in read(path))
    verdict = judge(history)
    print(describe(history, verdict))
    return verdict.passed


def _features(call: Call) -> list[str]:
    spec = call.spec
    features = {
        spec["habit"]: spec["habit"],
        f"{spec['hint']} hint": spec["hint"],
        "model that compresses": spec["model"]["texture"] != "noise",
        "checkpoint": spec["saved"],
        "resumed": call.report and call.report["items_resumed"],
        "changed file": spec["file"].endswith("changed"),
        "on_error": spec["replaced"],
        "records": spec["records"],
        "imap": spec["imap"],
        "persisted items": spec["chain"],
        "stream": spec["stream"],
        f"out={spec['out']}": spec["out"],
        "long list": spec["records"] and spec["count"] > 8192,
        "dense": spec["size"] >= DENSE_ELEMENTS[0],
        "turned away by a node": any(node["waited"] for node in call.nodes),
    }
    return [name for name, has in features.items() if has]


def _repairs(history: History) -> set[str]:
    nodes = (node for status in history.events["status"] for node in status["nodes"])
    return {job["id"] for node in nodes for job in node.get("jobs", ()) if job["name"].startswith("repair of")}


def _tally(names: Iterable[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in Counter(names).most_common())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m soak.check", description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, metavar="FILE", help="each driver's record, and the faults'")
    sys.exit(not check(parser.parse_args().files))
