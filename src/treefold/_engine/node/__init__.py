"""The I/O of the daemon on each machine. It runs no user code."""
