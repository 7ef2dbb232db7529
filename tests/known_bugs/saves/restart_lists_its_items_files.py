"""A submitted script that skips the shots whose outputs it lists gives the whole sum, or is stopped."""

from _submitted_rig import expect

SCRIPT = """
    os.makedirs("shots", exist_ok=True)
    todo = [i for i in range(4) if f"{i}.npy" not in os.listdir("shots")]
    value = sum(treefold.imap(lambda i: np.save(f"shots/{i}.npy", i) or i, todo))
    die_in(1)
    print("answer", value)
"""
expect("6", SCRIPT)
