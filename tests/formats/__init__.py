"""Checks that this build opens the data that earlier ones stored."""
