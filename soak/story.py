"""The part of a record that a finding is about, so that a log is enough to trace it."""

from soak.history import AFTERMATH_S, Call, History
from soak.record import Event

MOST_CALLS = 20
MOST_SPELLS = 12
TRAITS = ("count", "item_s", "size", "priority", "straggler", "rebalance", "imap", "saved", "blocking", "stop_after_s")


def name_of(fault: Event) -> str:
    return f"{fault['kind']} at {fault['start']}"


def story(history: History, findings: list[str]) -> list[str]:
    """The faults and calls during those that the findings name. Times are seconds since the first of them began."""
    subjects = {finding.partition(": ")[0] for finding in findings}
    spans = [(fault["start"], fault["at"]) for fault in history.faults if name_of(fault) in subjects]
    named = [call for call in history.calls if str(call) in subjects]
    spans += [(call.start, min(call.stop, history.last_seen(call.driver))) for call in named]
    if not spans:
        return []
    zero = min(spans)[0]

    def overlaps(start: float, stop: float) -> bool:
        return any(start <= last and first <= stop for first, last in spans)

    lines = [f"What happened, in seconds since {zero}:"]
    for fault in (fault for fault in history.faults if overlaps(fault["start"], fault["at"] + AFTERMATH_S)):
        struck = ", ".join([*fault["nodes"], *fault.get("drivers", ())])
        lines.append(f"  {fault['start'] - zero:.1f} to {fault['at'] - zero:.1f}: {fault['kind']}, {struck}")
    for start in (start for start in history.events["start"] if overlaps(start["at"], start["at"] + AFTERMATH_S)):
        lines.append(f"  {start['at'] - zero:.1f}: driver {start['driver']} started")
    beside = (call for call in history.calls if overlaps(call.start, min(call.stop, history.last_seen(call.driver))))
    others = sorted((call for call in beside if str(call) not in subjects), key=lambda call: call.start)
    return lines + [line for call in [*named, *others][:MOST_CALLS] for line in _course(history, call, zero)]


def _course(history: History, call: Call, zero: float) -> list[str]:
    traits = ", ".join(f"{name}={value:.4g}" for name in TRAITS if (value := call.spec.get(name)))
    ending = call.error["types"][0] if call.error else "a result" if call.result else "no end"
    in_fn_s = sum(each.stop - each.start for item in history.attempts[call.spec["seed"]].values() for each in item)
    lines = [f"  {call.start - zero:.1f} to {call.stop - zero:.1f}: {call}, {traits}: {ending}, {in_fn_s:.1f} s in fn"]
    since = call.start - zero
    for node in call.nodes:
        spells: list[list] = []
        for each in node["timeline"]:
            start, stop = (since + each.get(end, 0) for end in ("start_s", "stop_s"))
            if spells and spells[-1][0] == each["kind"] and start - spells[-1][2] < 0.5:
                spells[-1][2] = stop
            else:
                spells.append([each["kind"], start, stop])
        times = ", ".join(f"{kind} {start:.1f} to {stop:.1f}" for kind, start, stop in spells[:MOST_SPELLS])
        note = "; ".join(filter(None, [node["outcome"], node["note"], "it waited" * bool(node["waited"])]))
        lines.append(f"      {node['address']} ({note}) mapped {node['items_mapped']}: {times}")
    return lines
