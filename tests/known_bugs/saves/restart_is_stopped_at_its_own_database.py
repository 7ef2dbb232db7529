"""A submitted script that keeps its results in a new SQLite file survives a kill."""

from _submitted_rig import expect

SCRIPT = """
    import sqlite3
    with sqlite3.connect("results.db") as results:
        results.execute("create table misfits (value)")
        results.execute("insert into misfits values (?)", [total(1.0)])
    die_in(1)
    print("answer", *results.execute("select count(*) from misfits").fetchone())
"""
expect("1", SCRIPT, may_stop=False)
