"""A submitted script that updates a file from before its run in place, as SQLite and HDF5 do, survives a kill."""

from _submitted_rig import expect

SCRIPT = """
    model = np.load("model.npy", "r+")
    model[...] += 1
    model.flush()
    die_in(1)
    print("answer", model)
"""
expect("3.0", SCRIPT, may_stop=False)
