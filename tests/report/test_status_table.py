from treefold._report.status import format_status
from treefold._report.watch import _fitted


def node(address, *jobs):
    sizes = {"memory_bytes": 8 * 10**9, "memory_used_bytes": 3 * 10**9, "cache_bytes": 2 * 10**9}
    return {"address": address, "workers": 4, "processor": "x86_64", "jobs": list(jobs), **sizes}


def share(items_done, running, state, **others):
    job = {"id": "7f", "name": "rtm", "owner": "a@b", "priority": 0, "items": 5000, "items_before": 0}
    return job | {"items_done": items_done, "items_waiting": 0, "running": running, "state": state} | others


def test_nodes_are_totalled_and_a_job_is_one_row():
    nodes = [
        node("n10:1", share(700, 4, "ready")),
        {"address": "n3:1", "error": "timed out"},
        node("n2:1", share(500, 0, "waiting")),
    ]
    assert format_status(nodes).splitlines() == [
        "NODE     WORKERS BUSY  MEMORY USED    CACHE  PROCESSOR",
        "n2:1     0 of 4        3 GB of 8 GB   2 GB   x86_64",
        "n10:1    4 of 4        3 GB of 8 GB   2 GB   x86_64",
        "2 nodes  4 of 8        6 GB of 16 GB  4 GB",
        "",
        "n3:1 does not answer: timed out",
        "",
        "JOB  NAME  OWNER  PRIORITY  ITEMS DONE      WORKERS  STATE",
        "7f   rtm   a@b    0         1,200 of 5,000  4        waiting on 1 node, running on 1 node",
    ]


def test_resumed_items_count_once():
    nodes = [node(f"n{done}:1", share(done, 2, "ready", items_before=2000)) for done in (100, 10)]
    assert format_status(nodes).endswith("2,110 of 5,000  4        running on 2 nodes")


def test_a_terminal_is_sent_no_control_characters():
    assert "\x1b" not in format_status([node("n1:1", share(0, 0, "ready", owner="\x1b[2J"))])


def test_an_idle_cluster_says_so():
    assert format_status([node("n1:1")]).endswith("x86_64\n\nNo jobs.")


def test_a_node_that_was_cut_off_from_a_caller_does_not_overrule_the_jobs_outcome():
    job = {"id": "7f", "name": "rtm", "owner": "a@b", "items": 5, "seconds": 2.0, "ago_s": 3.0, "calls": 1}
    nodes = [node("n1:1") | {"ended": [job | {"outcome": outcome}]} for outcome in ("succeeded", "lost its caller")]
    assert format_status(nodes * 2).endswith("OUTCOME\n7f         rtm   a@b    5      2 s   3 s ago  succeeded")


def test_hundreds_of_nodes_leave_room_for_the_jobs_on_a_screen():
    nodes = [node(f"n{number}:1", share(1, 4, "ready")) for number in range(300)]
    lines = _fitted(format_status(nodes).splitlines(), 60, 24).splitlines()
    assert len(lines) == 23 and max(map(len, lines)) == 60
    assert lines[-5] == "(283 more)" and lines[-4].startswith("300 nodes") and lines[-1].startswith("7f")
