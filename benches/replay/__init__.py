"""Measures the replay of a saved range, and checks every verdict. `make bench-replay` runs it."""
