"""Makes a run of pytest one of CI's lanes."""

import collections
import re
from pathlib import Path

import pytest

from tests import lanes

TELLING = re.compile(r"[E>] |\S+:\d+:")
"""The lines of pytest's traceback that give an error, the statement that raised it, or a place."""
KEPT_AT_EACH_END = 20


class Selection:
    """The lane's tests, less those that its record shows to have passed or failed in an earlier environment."""

    def __init__(self, lane, record, is_full):
        self.lane, self.is_full = lane, is_full
        self.done = set() if is_full else {result.test for result in lanes.read(record) if not result.why_skipped}

    def pytest_ignore_collect(self, collection_path):
        return (collection_path.is_file() and not lanes.is_in_lane(collection_path, self.lane, self.is_full)) or None

    @pytest.hookimpl(wrapper=True, trylast=True)  # after each case has got its layout, and before the order is set
    def pytest_collection_modifyitems(self, items):
        yield
        items[:] = [item for item in items if item.nodeid not in self.done]

    def pytest_sessionfinish(self, session):
        if self.done and session.exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED:
            session.exitstatus = pytest.ExitCode.OK


class Recording:
    """Adds a line to the record as each test ends, and each failure's traceback to a file beside it."""

    def __init__(self, record):
        self.record, self.reports = Path(record), collections.defaultdict(list)

    def pytest_collectreport(self, report):
        self._note_any_failure(report)
        if report.skipped:
            self._add([report])

    def pytest_runtest_logreport(self, report):
        self._note_any_failure(report)
        self.reports[report.nodeid].append(report)
        if report.when not in ("setup", "call"):  # its teardown, or the crash of its process
            self._add(self.reports.pop(report.nodeid))

    def _note_any_failure(self, report):
        if report.failed:
            lines = report.longreprtext.splitlines()
            lines = [line for line in lines if TELLING.match(line) and line[1:].strip()] or lines
            if len(lines) > 2 * KEPT_AT_EACH_END:
                lines[KEPT_AT_EACH_END:-KEPT_AT_EACH_END] = ["..."]
            with self.record.with_suffix(".failures").open("a") as file:
                print(f"\n==> {report.nodeid} <==", *lines, sep="\n", file=file)

    def _add(self, reports):
        skips = [report.longrepr[2] for report in reports if report.skipped and not hasattr(report, "wasxfail")]
        seconds, why = sum(getattr(report, "duration", 0) for report in reports), " ".join("".join(skips).split())
        with self.record.open("a") as file:
            print(f"{seconds:.1f}\t{reports[0].nodeid}\t{why}".rstrip("\t"), file=file)
