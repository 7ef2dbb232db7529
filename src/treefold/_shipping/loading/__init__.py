"""How a worker rebuilds the caller's state: its modules, inputs, caches and handles."""
