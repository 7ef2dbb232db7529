"""All that depends on the interpreter's insides: bytecode, frames, reference counts and the collector."""
