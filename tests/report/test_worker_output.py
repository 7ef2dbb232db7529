import io
import logging
import subprocess
import sys

import numpy as np
import pytest

from treefold._report.output import OutputPrinter, logging_levels


def test_lines_are_tagged_and_keep_their_stream(capsys):
    printer = OutputPrinter()
    printer.write("n1", 1, "one\ntwo\n")
    printer.write("n2", 2, "three")
    assert capsys.readouterr() == ("[n1] one\n[n1] two\n", "[n2] three\n")


def test_repeats_are_counted_until_the_job_ends(capsys):
    printer = OutputPrinter()
    for index in range(300):
        printer.write(f"n{index % 3}", 1, "loading\n")
    assert capsys.readouterr().out == "[n0] loading\n"
    printer.flush()
    printer.write("n1", 1, "loading\n")
    assert capsys.readouterr().out == "[3 nodes] loading [299 more times]\n[n1] loading\n"


def test_a_long_job_shows_its_counts_as_it_goes(capsys):
    printer = OutputPrinter(clock=iter([0, 1, 2, 60]).__next__)
    printer.write("n1", 1, "tick\n" * 4)
    assert capsys.readouterr().out == "[n1] tick\n[n1] tick [2 more times]\n[n1] tick\n"


def test_no_count_is_lost_among_many_distinct_lines(capsys):
    printer = OutputPrinter()
    printer.write("n1", 1, "".join(f"{index}\n" * 3 for index in range(5000)))
    printer.flush()
    assert capsys.readouterr().out.count("[2 more times]") == 5000


@pytest.mark.parametrize("is_terminal", [True, False])
def test_an_ascii_or_closed_stream_does_not_fail_the_job(monkeypatch, is_terminal):
    monkeypatch.setattr(sys, "stdout", io.TextIOWrapper(io.BytesIO(), encoding="ascii"))
    monkeypatch.setattr(sys, "__stdout__", sys.stdout)
    sys.stdout.isatty = lambda: is_terminal
    OutputPrinter().write("n1", 1, "5 µs\n")
    assert sys.stdout.buffer.getvalue() == (b"[n1] 5 \\xb5s\n" if is_terminal else "5 µs\n".encode())
    sys.stdout.close()
    OutputPrinter().write("n1", 1, "unseen\n")


def records_from_a_worker(code):
    setup = (
        "import logging, threading\n"
        "from treefold._shipping.loading.logs import apply_logging_levels, forward_logging\n"
        "forward_logging(lambda record: print(*map(bytes.hex, record.pieces(''))))\n"
        f"apply_logging_levels({logging_levels()})\n"
        "log = logging.getLogger('survey.shots')\n"
    )
    return [*map(bytes.fromhex, subprocess.check_output([sys.executable, "-c", setup + code], text=True).split())]


def test_records_reach_the_callers_handlers_at_the_callers_levels(caplog):
    caplog.set_level(logging.INFO, "survey")
    records = records_from_a_worker(
        "log.debug('too fine')\n"
        "logging.getLogger('other').info('not asked for')\n"
        "log.info('shot %d is 100%% done', 7, extra={'shot': 7, 'lock': threading.Lock()})\n"
        "try: 1 / 0\n"
        "except ZeroDivisionError: log.exception('bad trace')\n"
    )
    assert len(records) == 2
    printer = OutputPrinter()
    for record in [*records, records[0], records[0]]:
        printer.log("n1", record)
    printer.flush()
    assert caplog.messages == ["shot 7 is 100% done", "bad trace", *["shot 7 is 100% done"] * 2]
    first = caplog.records[0]
    assert (first.name, first.levelname, first.node, first.shot) == ("survey.shots", "INFO", "n1", 7)
    assert "ZeroDivisionError: division by zero" in caplog.text


def test_records_whose_extras_differ_are_no_repeats_on_the_console(capsys, monkeypatch):
    records = records_from_a_worker(
        "import numpy as np\nfor shot in np.array([1, 2, 3, 3, 3]): log.error('dead', extra={'shot': shot})"
    )
    monkeypatch.setattr(logging.getLogger("survey"), "handlers", [console := logging.StreamHandler()])
    console.setFormatter(logging.Formatter("%(shot)d %(message)s"))
    printer = OutputPrinter()
    for record in records:
        printer.log("n1", record)
    printer.flush()
    assert capsys.readouterr().err == "1 [n1] dead\n2 [n1] dead\n3 [n1] dead\n3 [n1] dead [2 more times]\n"


def test_extras_that_are_numpys_scalars_arrive_as_they_are(caplog):
    (record,) = records_from_a_worker(
        "import numpy as np\nlog.error('dead', extra={'gain': np.float32(0.1), 'lag': np.timedelta64(2, 's')})"
    )
    OutputPrinter().log("n1", record)
    assert [repr((each.gain, each.lag)) for each in caplog.records] == [repr((np.float32(0.1), np.timedelta64(2, "s")))]


def test_a_level_that_the_caller_unsets_is_unset_in_the_worker(caplog):
    levels_before = logging_levels()
    caplog.set_level(logging.DEBUG, "survey")
    records = records_from_a_worker(f"log.debug('a'); apply_logging_levels({levels_before}); log.debug('b')")
    assert len(records) == 1
