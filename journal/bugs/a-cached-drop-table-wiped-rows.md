# A cached DROP TABLE wiped rows

Found by an independent model tester, at 0eac852a. 90993cce has it too.

A cached function dropped and created a SQLite table, and items inserted into it. The committed rows of other workers and of the earlier call vanished, with no error.

**Cause.** The tracer sees a file that is emptied, removed or replaced. SQLite drops a table by writes in place.

**Fix.** A worker's connections have an authorizer (`_libraries/sqlite_tables`). A table counts as a path within its database, under the rule for files, and a refused statement does not run.

| Option | Verdict |
|---|---|
| Take any write of a set-up to a database for a wipe | Not built. A cached `INSERT OR IGNORE` is sound. |
| Compare the header's count of schema changes | Not built. It refuses a set-up that renews another table, and tells only after the loss. |
| Replace `sqlite3.connect` | Tried. After `from sqlite3 import connect`, a job's pickle names `_sqlite3`. |

`DELETE`, and connections with no authorizer of ours, [came later](a-cached-delete-wiped-rows.md).

**Cost.** Python is called for each table and column of a statement as it is prepared.

**Test.** `test_two_workers_may_renew_only_a_table_that_items_do_not_write` and the next.
