from hypothesis import given, settings

_quick = settings(max_examples=100, deadline=None, derandomize=True, database=None)


def for_all(*strategies):
    """`hypothesis.given`, with the same few examples on every run."""
    return lambda test: _quick(given(*strategies)(test))
