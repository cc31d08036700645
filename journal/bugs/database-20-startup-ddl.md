# DDL at the start turned a mismatch into a match (DATABASE-20)

- **Found by:** an independent tester (a model).
- **How it showed:** Both versions ran `ADD COLUMN IF NOT EXISTS` at each start. 12 of 12 regressions that a lane had
  seen were matches.
- **Cause:** The restart that confirms a mismatch repeated the DDL, which failed the lane. A verification without a lane
  was a match.
- **Fix:** DDL that the first start also ran needs no undo. After two failed lanes a verification gets a session replay,
  and is `sandbox_failed` if a lane had seen a difference.
- **Test:** `tests/cases/database/startup_ddl_turns_mismatch_into_match.py`
