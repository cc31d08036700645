# A poller that follows the wall clock did not run, so its wrong emails matched (PROTOCOL-1)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** APScheduler's outbox job never ran in the windows of requests that closely followed another.

**Cause.** Each execution sets the wall clock back to its capture. The scheduler's next run stayed at the time that the previous window had reached.

**Fix.** If a request writes a table that a poller reads, the clock has gone back, and a poller's statement has not run by the window's end, the window continues until one
`call_window` after the latest time that the processes have seen. A statement that is missing even then is not waited for again.

**Failed.** The window after a start, which shows the pollers, also set the clock back, by the start's duration. After a start of more than 4 s, the poller stayed unknown, and the wrong emails
matched again. That window now continues from the later of the sides' clocks.

**Rejected.** New processes for each such request, which start before its time. That costs about a second for each request. Stepping only the wall clock forward does nothing, since the scheduler's wait is on the monotonic clock.

**Remaining.** The job sees a later time than in production, by 5 s more for each such request that follows within that time. Its own timestamps then differ from production's.
A poller of memory or Redis that follows the wall clock is not recognized, and nor is one on a private database.

**Tests.** `protocols/wall_clock_poller_hides_wrong_email.py`.

**Cost.** One longer window for each executor with a poller that has a conditional statement.
