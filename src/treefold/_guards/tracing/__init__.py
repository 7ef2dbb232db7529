"""The tracer, which stops a process at its system calls, and the guards that rest on it."""
