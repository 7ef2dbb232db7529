"""All that is known about other libraries. `table` has a row for each, and none of them is imported here."""
