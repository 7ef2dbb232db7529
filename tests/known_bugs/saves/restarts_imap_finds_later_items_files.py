"""A submitted script whose `imap` reads a file that a later call's item overwrites gives the sum, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    value = sum(treefold.imap(lambda shot: shot * float(np.load("model.npy")), range(4)))
    list(treefold.imap(lambda model: np.save("model.npy", model), [value]))
    die_in(1)
    print("answer", value)
"""
expect("12.0", SCRIPT)
