"""Vendure, a GraphQL shop on Node.js with a job queue in PostgreSQL."""
