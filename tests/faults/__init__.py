"""The fault test. docs/fault-test.md describes it."""
