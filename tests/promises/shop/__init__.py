"""The service under test, its schema and its masking policy."""
