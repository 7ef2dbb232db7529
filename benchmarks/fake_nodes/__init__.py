"""The real coordinator over thousands of nodes that are only tables of running items."""
