"""What a worker refuses, since the loop's answer could differ. Each file has one rule."""
