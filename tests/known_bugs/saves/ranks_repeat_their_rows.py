"""A submitted script whose items have ranks, and append to a table, gets each row once, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    treefold.map_reduce(lambda shot: open("rows", "a").write("x"), operator.add, range(2), ranks_per_worker=1)
    die_in(1)
    print("answer", *treefold.imap(os.path.getsize, ["rows"]))
"""
expect("2", SCRIPT)
