import os

import pytest

from treefold._engine.wire.lag import PRETENDED_LAG


@pytest.fixture(autouse=True)
def fresh_user(monkeypatch, tmp_path):
    """No key, cluster or allocation from the shell that runs the tests."""
    for name in list(os.environ):
        if name.startswith(("TREEFOLD_", "SLURM", "PBS_", "LSB_", "PE_", "NCPUS")) and name != PRETENDED_LAG:
            monkeypatch.delenv(name)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
