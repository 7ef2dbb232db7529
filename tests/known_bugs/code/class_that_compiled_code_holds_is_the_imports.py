"""Only compiled code leads fn to a class, and it has the import's attributes. `--control` leaves them alone."""

import _survey
from _compare import CONTROL, compare

_survey.BadBytes.mark = "?" if CONTROL else "#"
compare(_survey.header)
