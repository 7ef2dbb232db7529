import pytest

pytest.register_assert_rewrite("stage")

from stage import MBIT, Stage  # noqa: E402


@pytest.fixture
def new_stage(testbed, tmp_path):
    """One host is left empty, for a node that joins later."""
    return lambda nodes=4, workers=1, mbit=MBIT: Stage(testbed(nodes + 2, mbit), tmp_path, nodes, workers)


@pytest.fixture
def stage(new_stage):
    return new_stage()
