# What pickles lose

## Each fault
