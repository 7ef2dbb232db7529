"""Proves from its code that a function combines matching parts of two values, each by one known operation."""
