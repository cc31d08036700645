"""The marketplace's clients, providers and direct writers, in one event loop."""
