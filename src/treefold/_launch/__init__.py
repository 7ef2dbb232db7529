"""Starting nodes: on this machine, over ssh, or in a Slurm allocation."""
