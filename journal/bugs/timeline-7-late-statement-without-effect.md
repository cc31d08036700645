# A late statement without an effect hid later ones with a wrong effect (TIMELINE-7)

- **Found by:** a tester (a model), whose part was virtual time.
- **How it showed:** A late update changed nothing for a gift. The candidate's wrong status in the next two orders then matched.
- **Cause:** No suspect had a further effect, so the statement passed for a rare job's, which is checked only at its 16th execution.
- **Fix:** If a suspect has a late statement twice, and 24 windows without a request lack it, its route has late work. The route's requests then get whole windows.
- **What remains:** A late statement with the text of a poller's is not noticed unless it has an effect.
- **Test:** `tests/cases/background/late_statement_without_effect_hides_later_ones.py`
- **Cost:** One observation and one execution for such a suspect, and whole windows for its route.
