"""A checkpoint is not resumed after a commit to an input database, also if the commit is still in its -wal file."""

import sqlite3

from _twice import CONTROL, finish, project, run

place = project("""
    import contextlib, sqlite3
    def fn(item):
        with contextlib.closing(sqlite3.connect("gains.db")) as database:
            return database.execute("select gain from gains").fetchone()[0]
""")
writer = sqlite3.connect(place / "gains.db")
writer.executescript("pragma journal_mode=wal; create table gains(gain); insert into gains values(1)")
writer.close()
run(place, "killed")
writer = sqlite3.connect(place / "gains.db")
writer.executescript("update gains set gain=2")
if CONTROL:
    writer.close()  # which moves the commit into the main file
again = run(place, "whole")
finish(again["value"] == 192, again, 192)
