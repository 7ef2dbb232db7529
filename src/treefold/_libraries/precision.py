"""The precision of the libraries whose numbers take it from a setting."""

import decimal
import pickle
import sys
from collections.abc import Mapping


def precisions(callers: Mapping[str, bytes]) -> dict[str, int]:
    """By library. Until mpmath is imported, it is what the import will give with the caller's settings."""
    if context := getattr(sys.modules.get("mpmath"), "mp", None):
        bits = context.prec
    else:
        bits = pickle.loads(callers["mpmath"]) if "mpmath" in callers else sys.float_info.mant_dig
    return {"decimal": decimal.getcontext().prec, "mpmath": bits}
