"""Authenticated, encrypted connections."""
