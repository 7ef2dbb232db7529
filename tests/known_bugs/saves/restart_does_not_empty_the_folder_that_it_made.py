"""A submitted script that empties its results folder before its items append there gives the sum, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    import shutil
    if os.path.exists("out"):
        shutil.rmtree("out")
    os.makedirs("out")
    list(treefold.imap(lambda shot: open(f"out/{shot}.txt", "a").write("1 "), range(2)))
    die_in(1)
    print("answer", sum(np.loadtxt(f"out/{shot}.txt").sum() for shot in range(2)))
"""
expect("2.0", SCRIPT)
