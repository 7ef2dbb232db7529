"""Joins the engine's node to the evidence of checkpoints. As a program, it is an account's node."""

from treefold._engine.node.inspector import Inspector
from treefold._guards.evidence.states import notes_left_in, state_of

INSPECTOR = Inspector(state_of, notes_left_in)

if __name__ == "__main__":
    from treefold._engine.node.account_node import run_accounts_node

    run_accounts_node(INSPECTOR)
