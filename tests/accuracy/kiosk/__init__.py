"""A shop that takes gRPC, keeps carts in Redis and orders in PostgreSQL, and publishes to Kafka."""
