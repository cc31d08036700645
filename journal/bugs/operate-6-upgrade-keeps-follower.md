# An upgrade kept the follower that the earlier release had masked

- **Found by:** an independent tester (a model).
- **Symptom:** After the upgrade from 0.1.0, each new generation still had booleans that the new release masks.
- **Cause:** More was masked under the same algorithm version, so the fingerprint was equal and the old follower was
  resumed.
- **Fix:** The algorithm version now rises with any change of what is masked. Since a stored policy keeps its
  fingerprint until `apply`, the follower's definition digest also includes the running release's version. A follower of
  an earlier release therefore diverges at its first check, before any generation is cut from it.
- **Cost:** One load of the follower after the upgrade.
- **Test:** `tests/cases/operations/upgrade_keeps_old_follower.py`, which needs the released binary.
