import json
from html.parser import HTMLParser

import pytest
from sample_reports import node, report


def nodes(**changes):
    return tuple(node(index, **changes) for index in range(4))


def idle(cause):
    return nodes(idle_s={cause: 80.0})


def test_a_healthy_job_in_six_lines():
    assert str(report(nodes=nodes(idle_s={"no items left": 1.5}))).splitlines() == [
        "1,024 items in 20 s on 4 nodes (8 workers): 75% math, 18% transfer, 5% idle workers, 2% preparing.",
        "  prepare     500 ms  pickling and hashing",
        "  broadcast    2.5 s  2 GB of inputs; 4 nodes received 2 GB; no cache hits",
        "  map           16 s  workers 94% busy (idle: 5% no items left, 2% starting and between tasks);"
        " longest item 200 ms",
        "  reduce         1 s  400 MB result; 1 partial a node; striped (op is elementwise)",
        "What to change: Add nodes, or make fn faster.",
    ]


@pytest.mark.parametrize(
    ("job", "cost", "advice"),
    [
        (report(items=8), "math", "more nodes won't help"),
        (report(prepare=60), "preparing", "pickling and hashing in the caller"),
        (report(broadcast=60), "transfer", "Keep the cluster up"),
        (report(broadcast=60), "transfer", "treefold.stream"),
        (report(broadcast=60, nodes=nodes(model_bytes_received=0)), "transfer", "waiting for nodes"),
        (report(reduce=60), "transfer", "Make the result smaller"),
        (report(reduce=60, reduction="whole"), "transfer", "pass operator.add"),
        (report(reduce=60, rounds=2), "transfer", "had to start again"),
        (report(reduce=60, driver_bytes_relayed=10**9), "transfer", "Let the nodes reach each other"),
        (report(map=60, longest_item_s=50), "idle workers", "one took 50 s"),
        (report(map=60, longest_item_s=50, items=3), "idle workers", "3 items can't occupy 8 workers"),
        (report(map=60, nodes=nodes(worker_crashes=1)), "idle workers", "lost work"),
        (report(map=60, driver_item_bytes_sent=6 * 10**9, nodes=idle("items on their way")), "idle workers", "6 GB of"),
        (report(map=60, nodes=idle("other jobs")), "idle workers", "Other jobs had the cores"),
        (report(map=60, nodes=idle("memory")), "idle workers", "waited for memory"),
        (report(map=60, nodes=idle("nodes that left")), "idle workers", "Nodes left during the job"),
        (report(map=60, nodes=idle("streams on their way")), "idle workers", "along its slowest axis"),
        (report(map=60, nodes=idle("late inputs")), "idle workers", "long after the others"),
        (report(map=60, nodes=idle("no items left")), "idle workers", "Pass costs="),
        (report(map=60), "idle workers", "Workers were starting"),
        (report(map=28, nodes=idle("memory")), "math", "waited for memory"),
        (report(reduce=60, result_bytes=563_000), "transfer", "round trips"),
        (report(reduce=60, nodes=nodes(partials=9)), "transfer", "sent 9 partials"),
        (report(prepare=0.001, broadcast=0, map=0, reduce=0), "preparing", "too short to tune"),
    ],
)
def test_the_largest_cost_comes_first_and_picks_the_advice(job, cost, advice):
    headline, *_, last = str(job).splitlines()
    assert headline.split("% ")[1].startswith(cost)
    assert advice in last


def test_partials_on_disk_are_blamed_on_memory_if_they_took_a_good_part_of_the_time():
    assert "Memory was short, so nodes moved 8" in str(report(nodes=nodes(spilled_bytes=2_000_000_000)))
    assert "Memory was short" not in str(report(nodes=nodes(spilled_bytes=20_000_000)))


def test_nodes_that_other_jobs_had_throughout_do_not_count_as_idle():
    text = str(report(nodes=(*nodes(), *nodes(workers=0, busy_s=0, partials=0, waited=True))))
    assert "on 4 nodes (8 workers)" in text and "94% busy" in text


def test_everything_unusual_is_mentioned():
    unusual = (
        node(0, outcome="lost", note="connection reset", items_mapped=100, partials=0),
        node(1, outcome="sat out", note="too small", items_mapped=0, partials=0, processor="unused"),
        node(2, items_mapped=512, partials=2, model_bytes_received=0, model_bytes_cached=2 * 10**9, note="slow link"),
        node(3, items_mapped=512, worker_crashes=1, processor="x86_64 avx512"),
    )
    text = str(report(nodes=unusual, rounds=2))
    for expected in [
        "on 3 nodes (6 workers)",
        "1 node had 2 GB cached",
        "100 items mapped again",
        "1.50 partials a node, at most 2; 2 rounds",
        "Lost: host0:7420 (connection reset).",
        "Sat out: host1:7420 (too small).",
        "host2:7420 (slow link)",
        "1 worker crashed, on host3:7420",
        "x86_64 avx2 on host0:7420, host2:7420; x86_64 avx512 on host3:7420.",
    ]:
        assert expected in text


def test_the_summary_stays_short_with_hundreds_of_nodes_lost():
    text = str(report(nodes=tuple(node(index, outcome="lost") for index in range(300))))
    assert "and 297 more" in text and len(text) < 700


def test_json_holds_every_field(tmp_path):
    report().save(tmp_path / "job.json")
    saved = json.loads((tmp_path / "job.json").read_text())
    assert saved.keys() == vars(report()).keys()
    assert saved["nodes"][3]["timeline"][1] == {"kind": "map", "start_s": 3.0, "stop_s": 19.0}


def test_other_file_types_are_refused(tmp_path):
    with pytest.raises(ValueError, match=r"\.json or \.html"):
        report().save(tmp_path / "job.pdf")
    assert not list(tmp_path.iterdir())


class Page(HTMLParser):
    def __init__(self, job, folder):
        super().__init__()
        self.elements, self.texts = [], []
        job.save(folder / "job.html")
        self.feed((folder / "job.html").read_text(encoding="utf-8"))

    def handle_starttag(self, tag, attrs):
        self.elements.append((tag, dict(attrs)))

    def handle_data(self, data):
        self.texts.append(data)

    def all(self, wanted):
        return [attributes for tag, attributes in self.elements if tag == wanted]


def test_three_hundred_nodes_fit_one_screen_and_a_lost_one_is_named(tmp_path):
    many = tuple(node(index, outcome="lost" if index == 151 else "ok") for index in range(300))
    page = Page(report(nodes=many), tmp_path)
    assert int(page.all("svg")[0]["height"]) < 700
    assert [link["href"] for link in page.all("a")] == [f"#{row['id']}" for row in page.all("tr") if "id" in row]
    assert len(page.all("a")) == 300
    assert page.texts.count("host151:7420") == 2  # in the timeline and in the table
    assert not any("src" in attributes or tag in ("script", "link") for tag, attributes in page.elements)


def test_bars_are_placed_by_time(tmp_path):
    bars = Page(report(), tmp_path).all("rect")[:3]
    assert [(bar["class"], bar["x"], bar["width"]) for bar in bars] == [
        ("broadcast", "2.50%", "12.50%"),
        ("map", "15.00%", "80.00%"),
        ("reduce", "95.00%", "5.00%"),
    ]


def test_text_from_nodes_stays_text(tmp_path):
    text = '"><blink>$advice & é'
    job = report(nodes=(node(0, address=text, note=text, processor=text), node(1)), reduction_reason=text)
    page = Page(job, tmp_path)
    assert not page.all("blink")
    assert text in page.texts


def test_a_job_that_used_no_node_still_has_a_report(tmp_path):
    job = report(prepare=0, broadcast=0, map=0, reduce=0, items=0, nodes=(), reduction="none", reduction_reason="")
    assert str(job).startswith("0 items in 0 ms on 0 nodes (0 workers).")
    assert not Page(job, tmp_path).all("rect")
