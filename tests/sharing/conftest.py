import contextlib

import pytest

from tests.sharing.sites import Site


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Site(tmp_path, stack)
