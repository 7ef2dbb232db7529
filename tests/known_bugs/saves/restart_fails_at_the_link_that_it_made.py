"""A submitted script that makes a symbolic link to its result survives a kill."""

from _submitted_rig import expect

SCRIPT = """
    np.save("sum.npy", total(1.0))
    os.symlink("sum.npy", "latest.npy")
    die_in(1)
    print("answer", os.readlink("latest.npy"))
"""
expect("sum.npy", SCRIPT, may_stop=False)
