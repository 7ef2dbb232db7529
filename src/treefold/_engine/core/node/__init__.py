"""A node's decisions about its workers and its memory."""
