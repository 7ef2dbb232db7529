"""`catch_warnings(record=True)` collects the warnings of fn.

--control calls `serial_map_reduce`.
"""

import operator
import sys
import warnings

import treefold

IS_CONTROL = "--control" in sys.argv
run = treefold.serial_map_reduce if IS_CONTROL else treefold.map_reduce
with warnings.catch_warnings(record=True) as caught:
    run(lambda shot: warnings.warn(f"dead trace {shot}", stacklevel=1) or 0, operator.add, range(8))
got, expected = len(caught), 8
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
