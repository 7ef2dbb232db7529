"""What keeps users' code from getting another answer than the loop's, or from losing a file."""
