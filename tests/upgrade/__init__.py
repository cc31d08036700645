"""Upgrades from the previous release: its stored data, and its running cluster under load."""
