"""An unused package's RECORD is in Latin-1 (--url: its direct_url.json is damaged). --control: it is sound."""

import operator
import pathlib
import sys
import tempfile

import treefold

with tempfile.TemporaryDirectory() as d:
    (site := pathlib.Path(d, "site-packages")).mkdir()
    for name in ("good", "unused"):
        (info := site / f"{name}_lib-1.0.dist-info").mkdir()
        (site / f"{name}.py").write_text("X = 2\n")
        (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}_lib\nVersion: 1.0\n")
        (info / "RECORD").write_text(f"{name}.py,sha256=abc,6\n")
    if "--url" in sys.argv:
        (info / "direct_url.json").write_bytes(bytes(20))
    elif "--control" not in sys.argv:
        (info / "RECORD").write_bytes(b"jos\xe9.txt,,\n")
    sys.path.append(str(site))
    import good

    with treefold.Cluster.local(nodes=1, workers=1) as c:
        assert c.map_reduce(lambda i: good.X, operator.add, range(4), timeout=60) == 8
