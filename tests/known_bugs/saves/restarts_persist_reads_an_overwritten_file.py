"""A submitted script that overwrites what its `persist` has read gives the first attempt's sum, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    value = sum(treefold.persist(lambda i: i * float(np.load("model.npy")), range(4)))
    np.save("model.npy", value)
    die_in(1)
    print("answer", value)
"""
expect("12.0", SCRIPT)
