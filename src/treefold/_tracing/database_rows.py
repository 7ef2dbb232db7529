"""In a tracer: the rows that a set-up takes out of SQLite's tables, whichever library or program it does that with.

They are counted as its first write begins, and again before it next changes its locks. In between no other process
can write, so the difference is its own.
"""

import contextlib
import os
from collections import Counter
from typing import Any

_SIGNATURE, _COUNTED_ROWS = b"SQLite format 3\0", 10_000
_COUNTED_WHOLE_BYTES = 256 << 20
"""Other writers wait for a count, and SQLite gives up after 5 s. A larger file has only its highest rowids counted."""
_Counts = dict[str, tuple[str, int]]
"""By table: a condition that its newest rows meet, or none if all are counted, and their number."""


class DatabaseRows:
    def __init__(self) -> None:
        self.under_way: dict[str, _Counts | None] = {}
        self._written_at: dict[str, float] = {}
        """By file, before the set-up. It is 0 for all but databases."""
        self._gains = Counter[tuple[str, str]]()

    def before_a_write(self, database: str) -> None:
        if database not in self._written_at:
            self._written_at[database] = _written_at(database)
        if self._written_at[database] and database not in self.under_way:
            self.under_way[database] = _count(database, None)

    def after_the_writes(self, database: str) -> None:
        before = self.under_way.pop(database, None)
        if before is not None and (now := _count(database, before)) is not None:
            for table, (_, count) in before.items():
                self._gains[database, table] += now.get(table, ("", 0))[1] - count
            for table in now.keys() - before.keys():
                self._gains[database, table] += now[table][1]

    def take_losses(self) -> dict[str, float]:
        """The tables that have fewer rows than before, as paths, and when their files had last been written."""
        for database in [*self.under_way]:
            self.after_the_writes(database)
        gains, self._gains = self._gains, Counter()
        return {f"{database}/{table}": self._written_at[database] for database, table in -gains}


def _written_at(path: str) -> float:
    times = [0.0]
    with contextlib.suppress(OSError):
        if os.path.isfile(path):
            with open(path, "rb") as file:
                for each in (path, f"{path}-wal") if file.read(len(_SIGNATURE)) == _SIGNATURE else ():
                    times += [status.st_mtime] if (status := os.stat(each)).st_size else []
    return max(times)


def _count(path: str, before: _Counts | None) -> _Counts | None:
    try:
        import sqlite3  # Most tracers never need it.
        from urllib.parse import quote
    except ImportError:
        return None
    # Without a log the writer keeps readers out, but it is stopped, and its file is whole.
    uri = f"file:{quote(os.fsencode(path))}?{'mode=ro' if os.path.exists(f'{path}-wal') else 'immutable=1'}"
    with (
        contextlib.suppress(OSError, sqlite3.Error),
        contextlib.closing(sqlite3.connect(uri, timeout=0, uri=True)) as database,
    ):
        counts, is_large = {}, os.stat(path).st_size > _COUNTED_WHOLE_BYTES
        for (name,) in [*database.execute("select name from sqlite_master where type = 'table' and rootpage")]:
            table, newest = '"{}"'.format(name.replace('"', '""')), (before or {}).get(name, ("", 0))[0]
            if before is None and is_large:
                newest = "1"
                with contextlib.suppress(sqlite3.OperationalError):  # It has no rowid.
                    newest = _newest_of(database, table)
            rows = f"(select 1 from {table} where {newest} limit {2 * _COUNTED_ROWS})" if newest else table
            counts[name] = newest, database.execute(f"select count(*) from {rows}").fetchone()[0]
        return {name: each for name, each in counts.items() if not name.startswith("sqlite_")}
    return None


def _newest_of(database: Any, table: str) -> str:
    row = database.execute(f"select _rowid_ from {table} order by 1 desc limit 1 offset {_COUNTED_ROWS}").fetchone()
    return f"_rowid_ > {row[0]}" if row and type(row[0]) is int else "1"
