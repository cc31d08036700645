# A response with thousands of random fields stalled its partition (BOUND-5)

- **Found by:** a developer (a model), while [going through the limits](../limits.md).
- **How it showed:** Five responses with 9,000 differently named random fields each had no verdict after 400 s, and nor had the requests around them.
- **Cause:** Each field of each round was searched for among all changes of the control in all rounds.
- **Fix:** Those changes are indexed by field.
- **Test:** BOUND5_TEST
