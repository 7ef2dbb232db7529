"""What a job means. Workers and `serial_map_reduce` both compute it here."""
