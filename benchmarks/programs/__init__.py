"""Small programs from different fields, written as a user would. Each module's `job()` gives `(fn, op, items)`."""
