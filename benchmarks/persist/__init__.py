"""Least-squares migration with each shot's record left on the nodes, and a million tiny values."""
