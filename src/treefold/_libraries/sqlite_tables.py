"""SQLite drops a table by writes within its file, so a tracer learns of it too late. Its authorizer tells before."""

import contextlib
import functools
import os
import sys
from typing import Any

from treefold._libraries.row import InstancesOf, WorkerFacts
from treefold._system.file_changes import DESTROYED, MADE, THINNED, WRITTEN

_PARAMETERS = ("database", "timeout", "detect_types", "isolation_level", "check_same_thread")


class _Connect(functools.partial[Any]):
    """Like the original, it binds no `self` as a class's attribute, and is pickled by its name."""

    def __get__(self, *_: object) -> "_Connect":
        return self

    def __reduce__(self) -> str:
        return "connect"


def databases(instances_of: InstancesOf, *, in_transaction: bool) -> list[Any]:
    """The open connections."""
    kind, found = getattr(sys.modules.get("sqlite3"), "Connection", None), []
    for each in instances_of(kind) if kind else ():
        with contextlib.suppress(Exception):  # It is closed.
            found += [each] if each.in_transaction == in_transaction else []
    return found


def adapt_sqlite(sqlite: Any, worker: WorkerFacts) -> None:
    connect = sqlite.connect
    effects = {sqlite.SQLITE_CREATE_TABLE: MADE, sqlite.SQLITE_DROP_TABLE: DESTROYED, sqlite.SQLITE_DELETE: THINNED}
    effects |= dict.fromkeys((sqlite.SQLITE_INSERT, sqlite.SQLITE_UPDATE), WRITTEN)

    def authorize(path: str, action: int, table: str, _: object, schema: str, __: object) -> Any:
        counts = action in effects and schema == "main" and not table.startswith("sqlite_")
        is_refused = counts and not worker.may_change_a_table(f"{path}/{table.lower()}", effects[action])
        return sqlite.SQLITE_DENY if is_refused else sqlite.SQLITE_OK

    def watched(*args: Any, **options: Any) -> Any:
        connection, given = connect(*args, **options), dict(zip(_PARAMETERS, args, strict=False)) | options
        # The authorizer waits for the GIL with the connection locked, so threads that share one could deadlock.
        is_safe = isinstance(connection, sqlite.Connection) and given.get("check_same_thread", True)
        name = os.fsdecode(given["database"])
        if is_safe and name and not name.startswith((":memory:", "file:")):
            connection.set_authorizer(functools.partial(authorize, os.path.abspath(name)))
        return connection

    sqlite.connect = functools.update_wrapper(_Connect(watched), connect)
