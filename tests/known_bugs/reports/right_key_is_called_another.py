"""Expected: the right key connects from a file saved with a byte order mark, and as `key=path.read_text()`.

With --control the file has only a CRLF and trailing blanks.
"""

import os
from pathlib import Path

import _reports_rig as rig

rig.isolate()
import treefold  # noqa: E402

rig.node(7420, "--workers=1")
key = os.environ.pop("TREEFOLD_KEY")
os.environ["XDG_CONFIG_HOME"] = os.path.abspath("config")
(path := Path("config/treefold/key")).parent.mkdir(parents=True)
path.touch(0o600)
ways = {"a file with a BOM": (f"\ufeff{key}\r\n", False), "key=path.read_text()": (f"{key}\n", True)}
refused = {}
for name, (text, is_passed) in ({"CRLF": (f"{key} \r\n", False)} if rig.CONTROL else ways).items():
    path.write_bytes(text.encode())
    try:
        treefold.Cluster("127.0.0.1:7420", key=path.read_text() if is_passed else None).close()
    except treefold.AuthenticationFailed as error:
        refused[name] = str(error)
rig.verdict(not refused, f"refused: {refused}")
