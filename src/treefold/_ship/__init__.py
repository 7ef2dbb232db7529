"""Turns a call into bytes in the caller, and its result back into a value."""
