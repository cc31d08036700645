"""Measures what grows with the number of gateway hosts, on one machine."""
