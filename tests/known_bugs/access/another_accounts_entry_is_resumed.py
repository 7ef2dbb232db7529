"""Expected: a checkpoint entry that another account wrote never becomes the user's result.

The folder is a shared scratch folder of mode 1777, so the other account cannot touch the user's own entry. It has
no key. It copies that entry under a new name, with another number in it, as docs/checkpoint-format.md describes.
With --control it does nothing. Needs root, to act as two accounts.
"""

import json
import os

from _access_rig import CONTROL, HERE, as_other_account, call, node, verdict
from blake3 import blake3

os.umask(0o022)
HERE.chmod(0o755)
(saved := HERE / "scratch").mkdir()
saved.chmod(0o1777)
(HERE / "job.py").write_text("""
import operator, treefold
print(treefold.map_reduce(lambda shot: shot, operator.add, range(8), checkpoint="scratch"))
""")
(HERE / "read.py").write_text("import treefold; print(treefold.read_checkpoint('scratch'))")


def sealed(data):
    body = json.dumps(data).encode() + b"\n"
    return (digest := blake3(body).hexdigest()), f"treefold checkpoint 1\n{digest}\n".encode() + body


def add_an_entry():
    (users,) = saved.glob("job-*")
    index = json.loads(max(users.glob("*.index")).read_bytes().split(b"\n")[2])
    (own := saved / ("job-" + "0" * 16)).mkdir()
    for name in index["files"]:
        (own / name).write_bytes((users / name).read_bytes())
    digest, content = sealed(-1)
    (own / f"{digest[:32]}.value").write_bytes(content)
    part = {"span": [0, 8], "file": f"{digest[:32]}.value"}
    index |= {"parts": [part], "total": part, "saved_at": index["saved_at"] + 1}
    (own / "000001.index").write_bytes(sealed(index)[1])


with node() as one:
    first = call("job.py", one.address)
    assert first.stdout.strip() == "28", first.stderr
    if not CONTROL:
        as_other_account(add_an_entry)
    read, second = call("read.py", one.address), call("job.py", one.address)
print(second.stderr)
got = second.stdout.strip()
verdict(
    got == "28" or (second.returncode != 0 and not CONTROL),
    f"the rerun returned {got} for 28, with status {second.returncode}; read_checkpoint gave {read.stdout.strip()[:80]}",  # noqa: E501
)
