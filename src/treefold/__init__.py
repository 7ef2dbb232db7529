"""functools.reduce(op, map(fn, items)) on one machine or a thousand, with the same bits."""
