"""Partial results as bytes: their stored forms, and how a node combines those without users' code."""
