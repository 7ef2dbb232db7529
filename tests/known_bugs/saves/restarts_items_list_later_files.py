"""A submitted script whose `imap` lists a folder that the script fills later gives the count, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    os.mkdir("out")
    [names] = treefold.imap(os.listdir, ["out"])
    np.save("out/model.npy", 1.0)
    die_in(1)
    print("answer", len(names))
"""
expect("0", SCRIPT)
