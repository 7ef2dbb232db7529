"""What outlives a call: checkpoints, and the targets of `out=`."""
