"""`type` of a large global that `vars()` gave and no code names is that of a stand-in. `--control` keeps it small."""

import _survey
import numpy as np
from _compare import CONTROL, compare

_survey.SPEEDS = np.ones(1 if CONTROL else 10**7)
compare(lambda shot: sum(type(each).__module__ == "numpy" for each in vars(_survey).values()))
