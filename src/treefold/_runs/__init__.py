"""`treefold submit`: scripts that run on the cluster, and start again when their process or machine is lost."""
