import numpy as np
import pytest


@pytest.fixture(autouse=True)
def _quiet_float_errors():
    """The samples overflow and hold signalling NaNs on purpose."""
    with np.errstate(all="ignore"):
        yield
