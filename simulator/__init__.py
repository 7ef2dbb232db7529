"""Runs treefold's real decisions on virtual time and a virtual network. `python -m simulator --help` says how."""
