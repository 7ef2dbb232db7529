"""This process and its machine: cores, threads, signals, files and the C library."""
