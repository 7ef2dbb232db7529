"""Decisions, as pure code: events and the time go in, commands come out. No I/O, no clock."""
