"""Runs a timed scenario on many hosts, and checks its results. See `docs/fleet.md`."""
