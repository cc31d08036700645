# The HTTP status of a gRPC, gRPC-Web or Connect response was not compared

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate sent production's frames with the status 500 or 404, on which clients fail. 24 of 24
  requests matched.
- **Cause:** Decoding replaced the HTTP status with the one that `grpc-status` implies. It also took every unknown code
  of a unary Connect error for `unknown`, and the first of two statuses.
- **Fix:** Frames with a status other than 200 keep it, and get a header that says so. An error with an unknown code
  stays ordinary JSON. A failure in the trailers counts after a success in the head.
- **Cost:** If an earlier release saved such a response, the control no longer reproduces it.
- **Not fixed:** A unary Connect error with a known code is still compared by that code, as its clients read it.
- **Test:** `connectors/rpc_http_status_is_not_compared.py`, and `frames_keep_an_http_status_other_than_200` and its
  neighbors in `crates/grpc/tests/grpc/calls.rs`.
