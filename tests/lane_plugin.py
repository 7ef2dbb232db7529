"""Makes a run of pytest one of CI's lanes."""

import collections
from pathlib import Path

import pytest

from tests import lanes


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
    """Adds a line to the record as each test ends."""

    def __init__(self, record):
        self.record, self.reports = Path(record), collections.defaultdict(list)

    def pytest_collectreport(self, report):
        if report.skipped:
            self._add([report])

    def pytest_runtest_logreport(self, report):
        self.reports[report.nodeid].append(report)
        if report.when not in ("setup", "call"):  # its teardown, or the crash of its process
            self._add(self.reports.pop(report.nodeid))

    def _add(self, reports):
        skips = [report.longrepr[2] for report in reports if report.skipped and not hasattr(report, "wasxfail")]
        seconds, why = sum(getattr(report, "duration", 0) for report in reports), " ".join("".join(skips).split())
        with self.record.open("a") as file:
            print(f"{seconds:.1f}\t{reports[0].nodeid}\t{why}".rstrip("\t"), file=file)
