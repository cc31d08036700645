# A restored controller reused a generation's ID (OPERATOR-5)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** A live run stayed on an ended change log, and its regressions matched.
- **Cause:** The controller counted from its backup's last ID, and workers know a generation by its ID alone.
- **Fix:** A generation's marker file has its ID, and a registration asks for a higher one than any on that host. A standby that
  takes over right after a restore has no markers.
- **Test:** `tests/cases/runbook/restored_controller_reuses_generation_id.py`
- **Later fix:** A registration also counts the snapshots that the log has after the catalog's newest, and exceeds every ID that a worker reports
  (`runbook/new_host_reuses_generation_id.py`). It costs three more calls of the controller and a listing of the log's files. An ID is skipped after a node has crashed between an upload and its registration.
