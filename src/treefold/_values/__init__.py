"""The values that users combine: how they are added, copied and compared."""
