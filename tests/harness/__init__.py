"""What every Python test and benchmark needs to run a cluster. It checks nothing."""
