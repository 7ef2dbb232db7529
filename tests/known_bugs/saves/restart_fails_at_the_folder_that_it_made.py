"""A submitted script that makes a folder for its results survives a kill."""

from _submitted_rig import expect

SCRIPT = """
    os.makedirs("results")
    np.save("results/sum.npy", total(1.0))
    die_in(1)
    print("answer", os.listdir("results"))
"""
expect("['sum.npy']", SCRIPT, may_stop=False)
