"""A report as one HTML page, with no script and nothing to fetch."""

import math
from collections.abc import Callable, Sequence
from html import escape
from importlib.resources import files
from string import Template

from treefold._report.model import NodeReport, ReportData
from treefold._report.summary import summarize
from treefold._report.words import duration, natural_order
from treefold._sizes import format_size

# In the order of painting: where activities overlap, the rarer one shows.
_LEGEND = {"broadcast": "broadcast", "map": "map", "reduce": "reduce", "redo": "redone work", "silent": "silent"}
_TIMELINE_HEIGHT_PX = 620
_ROW_HEIGHT_PX = range(2, 21)
_LABEL_HEIGHT_PX = 14
_AXIS_HEIGHT_PX = 22
_MOST_TICKS = 8

_COLUMNS: dict[str, Callable[[NodeReport], str]] = {
    "Workers": lambda node: str(node.workers),
    "Items": lambda node: f"{node.items_mapped:,}",
    "Busy, each": lambda node: duration(node.busy_s / max(1, node.workers)),
    "Inputs in": lambda node: format_size(node.model_bytes_received),
    "Inputs out": lambda node: format_size(node.model_bytes_sent),
    "Cached": lambda node: format_size(node.model_bytes_cached),
    "Partials": lambda node: str(node.partials),
    "Partials in": lambda node: format_size(node.partial_bytes_received),
    "Partials out": lambda node: format_size(node.partial_bytes_sent),
    "Peak memory": lambda node: format_size(node.peak_memory_bytes),
}


def render_page(report: ReportData) -> str:
    summary = summarize(report)
    nodes = sorted(report.nodes, key=lambda node: natural_order(node.address))
    end_s = max([report.wall_s, 1e-6, *(activity.stop_s for node in nodes for activity in node.timeline)])
    return Template(files(__package__).joinpath("page.html").read_text(encoding="utf-8")).substitute(
        headline=escape(summary.headline),
        advice=escape(summary.advice),
        phases="\n".join(f"<tr>{_cells('td', phase)}</tr>" for phase in summary.phases),
        notes="\n".join(f"<li>{escape(note)}</li>" for note in summary.notes),
        legend="\n".join(f'<span><i class="{kind}"></i>{label}</span>' for kind, label in _LEGEND.items()),
        timeline=_timeline(nodes, end_s),
        node_header=_cells("th", ["Node", "Timeline", *_COLUMNS, "Notes"]),
        node_rows="\n".join(_table_row(index, node, end_s) for index, node in enumerate(nodes)),
    )


def _timeline(nodes: Sequence[NodeReport], end_s: float) -> str:
    """Rows shrink until all nodes fit on one screen. Each row links to its node's full-size row in the table."""
    row_px = min(max(_TIMELINE_HEIGHT_PX // max(1, len(nodes)), _ROW_HEIGHT_PX[0]), _ROW_HEIGHT_PX[-1])
    bar_px = row_px - row_px // 5
    labelled = _rows_to_label(nodes, math.ceil(_LABEL_HEIGHT_PX / row_px))
    height_px = _AXIS_HEIGHT_PX + row_px * len(nodes)
    parts = [f'<svg class="timeline" height="{height_px + _LABEL_HEIGHT_PX}">']
    for time_s in _ticks(end_s):
        x = f"{time_s / end_s:.2%}"
        parts.append(f'<line x1="{x}" x2="{x}" y1="{_AXIS_HEIGHT_PX - 6}" y2="{height_px}"/>')
        parts.append(f'<text class="tick" x="{x}" y="11">{time_s:g} s</text>')
    for index, node in enumerate(nodes):
        y = _AXIS_HEIGHT_PX + index * row_px
        label = ""
        if index in labelled:
            label = f'<text class="name {_style(node)}" x="-8" y="{y + bar_px / 2}">{escape(node.address)}</text>'
        parts.append(f'<a href="#node{index}">{label}{_bars(node, end_s, y, bar_px)}</a>')
    return "\n".join([*parts, "</svg>"])


def _rows_to_label(nodes: Sequence[NodeReport], rows_apart: int) -> set[int]:
    """As many names as fit, those of nodes in trouble first."""
    labelled: set[int] = set()
    for index in sorted(range(len(nodes)), key=lambda index: nodes[index].outcome == "ok"):
        if labelled.isdisjoint(range(index - rows_apart + 1, index + rows_apart)):
            labelled.add(index)
    return labelled


def _ticks(end_s: float) -> list[float]:
    decade = 10.0 ** math.floor(math.log10(end_s / _MOST_TICKS))
    step = next(decade * factor for factor in (1, 2, 5, 10, 20) if end_s / (decade * factor) <= _MOST_TICKS)
    return [step * number for number in range(int(end_s / step) + 1)]


def _bars(node: NodeReport, end_s: float, y: int, height_px: int) -> str:
    bars = []
    for activity in sorted(node.timeline, key=lambda activity: list(_LEGEND).index(activity.kind)):
        width = max((activity.stop_s - activity.start_s) / end_s, 0.001)  # a brief activity stays visible
        tip = f"{node.address}: {_LEGEND[activity.kind]}, {duration(activity.start_s)} to {duration(activity.stop_s)}"
        bars.append(
            f'<rect class="{activity.kind}" x="{activity.start_s / end_s:.2%}" width="{width:.2%}" '
            f'y="{y}" height="{height_px}"><title>{escape(tip)}</title></rect>'
        )
    return "".join(bars)


def _table_row(index: int, node: NodeReport, end_s: float) -> str:
    notes = [
        node.outcome if node.outcome != "ok" else "",
        node.note,
        f"worker crashes: {node.worker_crashes}" if node.worker_crashes else "",
    ]
    return (
        f'<tr id="node{index}" class="{_style(node)}"><td title="{escape(node.processor)}">{escape(node.address)}</td>'
        f'<td><svg height="12">{_bars(node, end_s, 0, 12)}</svg></td>'
        f"{_cells('td', [*(cell(node) for cell in _COLUMNS.values()), '; '.join(filter(None, notes))])}</tr>"
    )


def _style(node: NodeReport) -> str:
    return "" if node.outcome == "ok" else "trouble"


def _cells(tag: str, texts: Sequence[str]) -> str:
    return "".join(f"<{tag}>{escape(text)}</{tag}>" for text in texts)
