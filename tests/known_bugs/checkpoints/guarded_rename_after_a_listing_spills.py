"""The script counts a round's files, and then renames their folder under the usual guard. --control is not killed."""

import sys

import _restart

BODY = """
for k in range(2):
    os.makedirs("out", exist_ok=True)
    sys.argv[1:] = sys.argv[:0:-1] if k else ["whole", sys.argv[1]]  # Only the second round is killed.
    call(lambda i: pathlib.Path(f"out/{k}_{i}").write_text("1"))
    print(len(os.listdir("out")), "files", file=sys.stderr)
    if not os.path.exists(f"round{k}"):
        os.rename("out", f"round{k}")
print(len(os.listdir("round1")))
"""
found = _restart.restart(BODY)
print(f"the second round's folder has {found} files for 96 items")
sys.exit(found != "96")
