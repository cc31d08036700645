# The demo's UI test timed out under load (FLAKE-5)

- **Found by:** CI.
- **How it showed:** At a load average of 120 to 160, it reached 180 s as the demo's second run began. Alone at about 100, it took 155 s.
- **Cause:** One timeout, which is meant for hangs, covered both of the demo's runs.
- **Fix:** Each run has that timeout. The assertions are unchanged.
- **Test:** `ui_and_metrics_show_the_run`
