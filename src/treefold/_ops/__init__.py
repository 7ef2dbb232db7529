"""What a job means, and what is known of its `op`. Workers and `serial_map_reduce` both compute it here."""
