"""Pickling in both directions: code, modules, arrays, settings, results and exceptions."""
