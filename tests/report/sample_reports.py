"""Made-up reports, each a small change to one healthy job."""

from dataclasses import replace

from treefold._report.model import Activity, NodeReport
from treefold._report.report import Report


def node(index, **changes):
    healthy = NodeReport(
        address=f"host{index}:7420",
        workers=2,
        processor="x86_64 avx2",
        outcome="ok",
        note="",
        model_bytes_received=2_000_000_000,
        model_bytes_sent=1_000_000_000,
        model_bytes_cached=0,
        partials=1,
        partial_bytes_received=300_000_000,
        partial_bytes_sent=400_000_000,
        items_mapped=256,
        busy_s=30.0,
        worker_crashes=0,
        peak_memory_bytes=4_000_000_000,
        timeline=(Activity("broadcast", 0.5, 3.0), Activity("map", 3.0, 19.0), Activity("reduce", 19.0, 20.0)),
    )
    return replace(healthy, **changes)


def report(*, prepare=0.5, broadcast=2.5, map=16.0, reduce=1.0, **changes):
    healthy = Report(
        items=1024,
        wall_s=prepare + broadcast + map + reduce,
        phases_s={"prepare": prepare, "broadcast": broadcast, "map": map, "reduce": reduce},
        longest_item_s=0.2,
        model_bytes=2_000_000_000,
        result_bytes=400_000_000,
        driver_model_bytes_sent=2_000_000_000,
        driver_item_bytes_sent=0,
        driver_partial_bytes_received=400_000_000,
        driver_bytes_relayed=0,
        reduction="striped",
        reduction_reason="op is elementwise",
        rounds=1,
        nodes=tuple(node(index) for index in range(4)),
    )
    return replace(healthy, **changes)
