# The drops of finished runs grew under steady drops (LOGBUG-13)

**Found by** an independent tester (a model).

**Symptom.** After 8,192 samples, `copied` and `dropped` of finished runs grew without a fault.

**Cause.** The controller merged old samples across the starts and ends of runs.

**Fix.** The shards date the drops ([LOGBUG-2](logbug-2-drop-times.md)), and merge only samples that overlap the same runs.

**Test.** `log/drop_history_compaction_changes_reports.py`. Run to its end once, the counts of ten runs were constant for 907 s.
