"""What a node and its workers share: their messages, and the rules for what a worker leaves behind."""
