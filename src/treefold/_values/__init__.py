"""Partial results: how they add, how they are laid out in memory, and how they are cut into stripes."""
