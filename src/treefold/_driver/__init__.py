"""The I/O of the caller's process."""
