"""The driver's decisions about one job."""
