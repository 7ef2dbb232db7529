"""The engine: decisions, nodes, the wire and partials. It knows nothing of users' code."""
