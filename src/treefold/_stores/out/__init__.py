"""Where `out=` puts a result. It is staged first, and only the caller publishes it."""
