"""The processes that run user code."""

inside = False
"""Whether this process is a worker."""
