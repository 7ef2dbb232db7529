"""Where the kernel refuses to trace, an import runs, and the libraries that treefold knows damage no file."""

import pytest

from tests.checkpoints.test_evidence import OWN_NODE, REFUSE_PTRACE

SCRIPT = """
import pathlib, harmless, results, treefold
pathlib.Path("image.h5").write_text("a day's work")
print(treefold.map_reduce(harmless.shoot, max, range(4)))
try:
    treefold.map_reduce(results.shoot, max, range(4))
except treefold.JobError:
    print(pathlib.Path("image.h5").read_text())
"""


def test_an_import_that_is_vouched_for_is_still_guarded_in_python(tmp_path, run_script):
    pytest.importorskip("h5py")
    (tmp_path / "harmless.py").write_text("def shoot(shot): return shot")
    (tmp_path / "results.py").write_text(
        "import h5py\nh5py.File('image.h5', 'w').close()\ndef shoot(shot): return shot"
    )
    (tmp_path / "job.py").write_text(f"import ctypes{REFUSE_PTRACE}{SCRIPT}")
    assert run_script(**OWN_NODE, TREEFOLD_NO_GUARD="1")[0].splitlines() == ["3", "a day's work"]
