import io
import sys
from dataclasses import replace

import pytest

from treefold._report.model import Progress
from treefold._report.output import OutputPrinter
from treefold._report.progress import progress_sink

HALFWAY = Progress("map", items_done=1500, items=3000, elapsed_s=65, remaining_s=70, nodes=15, nodes_lost=1)


class Terminal(io.StringIO):
    def isatty(self):
        return True

    def visible_lines(self):
        return [line.rpartition("\r")[2] for line in self.getvalue().split("\n")]


class Notebook(io.StringIO):
    __module__ = "ipykernel.iostream"


def stderr_is(kind, monkeypatch):
    monkeypatch.setattr(sys, "stderr", kind())
    return sys.stderr


@pytest.mark.parametrize(("kind", "progress"), [(Terminal, None), (Notebook, None), (Terminal, True)])
def test_the_bar_shows_phase_items_time_left_and_losses(monkeypatch, kind, progress):
    screen = stderr_is(kind, monkeypatch)
    with progress_sink(progress) as sink:
        sink(HALFWAY)
    last = screen.getvalue().rpartition("\r")[2]
    assert last.startswith("map ") and last.endswith("1,500/3,000, 01:05, 01:10 left, 15 nodes, 1 lost\n")


@pytest.mark.parametrize(("kind", "progress"), [(io.StringIO, None), (Terminal, False), (type(None), None)])
def test_nothing_is_shown_when_piped_or_turned_off(monkeypatch, kind, progress):
    stderr_is(kind, monkeypatch)
    with progress_sink(progress) as sink:
        assert sink is None


def test_a_log_gets_lines_that_grow_rarer(monkeypatch):
    log = stderr_is(io.StringIO, monkeypatch)
    with progress_sink(True, "line 7") as sink:
        for second in range(12 * 3600):
            sink(replace(HALFWAY, elapsed_s=second, waiting_for="memory" * (8000 < second < 8100)))
        sink(replace(HALFWAY, phase="done", items_done=3000, elapsed_s=12 * 3600))
    lines = [line.split(maxsplit=3)[3] for line in log.getvalue().split("\n")[:-1]]
    assert lines[1] == "line 7: map, 1,500 of 3,000 items (50%) after 5 s, about 70 s left, 15 nodes, 1 lost"
    assert lines[-1] == "line 7: done, 3,000 of 3,000 items (100%) after 12.0 h, 15 nodes, 1 lost"
    assert 20 < len(lines) < 40 and sum("waiting for memory" in line for line in lines) == 1


@pytest.mark.parametrize(("elapsed_s", "lines"), [(4, 0), (6, 2)])
def test_under_treefold_run_only_a_longer_job_is_logged(monkeypatch, elapsed_s, lines):
    log = stderr_is(io.StringIO, monkeypatch)
    monkeypatch.setenv("TREEFOLD_RUN", "1")
    with progress_sink(None) as sink:
        sink(replace(HALFWAY, elapsed_s=elapsed_s))
        sink(replace(HALFWAY, phase="done", elapsed_s=elapsed_s))
    assert log.getvalue().count("\n") == lines


def test_a_short_job_shows_no_bar(monkeypatch):
    screen = stderr_is(Terminal, monkeypatch)
    with progress_sink(None) as sink:
        sink(replace(HALFWAY, elapsed_s=0.9))
        sink(replace(HALFWAY, phase="done", elapsed_s=1.0))
    assert screen.getvalue() == ""


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_line_from_a_worker_goes_above_the_bar(monkeypatch, is_wrapped):
    """The user's wrapper may also write to a file, so it gets no tag."""
    screen = stderr_is(Terminal, monkeypatch)
    if not is_wrapped:
        monkeypatch.setattr(sys, "__stderr__", screen)
    with progress_sink(None) as sink:
        sink(replace(HALFWAY, phase="waiting", waiting_for="memory"))
        OutputPrinter().write("n1", 2, "careful\n")
        line, bar = screen.visible_lines()
    assert line == ("careful" if is_wrapped else "[n1] careful") and bar.endswith("waiting for memory")


def test_a_folded_repeat_does_not_redraw_the_bar(monkeypatch):
    screen, printer = stderr_is(Terminal, monkeypatch), OutputPrinter()
    monkeypatch.setattr(sys, "__stderr__", screen)
    with progress_sink(None) as sink:
        sink(HALFWAY)
        printer.write("n1", 2, "careful\n")
        before = screen.getvalue()
        printer.write("n2", 2, "careful\n")
        assert screen.getvalue() == before


def test_a_callback_gets_the_progress():
    seen = []
    with progress_sink(seen.append) as sink:
        sink(HALFWAY)
    assert seen == [HALFWAY]


def test_another_value_is_refused():
    with pytest.raises(TypeError, match="progress must be"):
        progress_sink("bar")
