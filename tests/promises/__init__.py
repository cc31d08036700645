"""Checks the documented promises from the outside, while nodes fail under load."""
