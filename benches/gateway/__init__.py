"""The built-in gateway and the Envoy module, measured beside nginx and Envoy with mirroring."""
