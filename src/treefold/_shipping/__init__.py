"""How users' code and inputs get from the caller into a worker."""
