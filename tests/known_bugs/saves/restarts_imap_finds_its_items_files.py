"""A submitted script whose `imap` skips the shots that have outputs gives the whole sum, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    def migrate(shot):
        if os.path.exists(f"shot-{shot}.npy"):
            return 0
        np.save(f"shot-{shot}.npy", shot)
        return shot

    value = sum(treefold.imap(migrate, range(4)))
    die_in(1)
    print("answer", value)
"""
expect("6", SCRIPT)
