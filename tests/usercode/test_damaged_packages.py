"""A package whose installer's files are damaged fails no call that does not use it."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("file", "content"), [("RECORD", b"jos\xe9.txt,,\n"), ("direct_url.json", bytes(20))], ids=["record", "url"]
)
def test_its_neighbour_can_be_used(tmp_path, file, content):
    site = tmp_path / "site-packages"
    for name in ("used", "unused"):
        (info := site / f"{name}_lib-1.0.dist-info").mkdir(parents=True)
        (site / f"{name}.py").write_text("GAIN = 2\n")
        (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}_lib\nVersion: 1.0\n")
        (info / "RECORD").write_text(f"{name}.py,sha256=abc,6\n")
    (info / file).write_bytes(content)
    script = "import used, treefold; print(treefold.Cluster.local(1, 1).map_reduce(lambda _: used.GAIN, max, [0]))"
    script = f"import sys; sys.path.append({str(site)!r}); {script}"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "2\n"
