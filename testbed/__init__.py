"""A cluster on one Linux machine, for tests and benchmarks. Not part of the installed package."""

from testbed.bed import Testbed, Unavailable

__all__ = ["Testbed", "Unavailable"]
