# A report said "from 403 to 403" (ADOPT-5)

- **Found by:** a tester (a model), whose part was adoption.
- **How it showed:** Both sides answered 403 where production had answered 200.
- **Cause:** `StatusChange::new` always took the control's status as the origin.
- **Fix:** It takes production's if the control has the candidate's.
- **Test:** `tests/cases/adoption/status_change_names_wrong_origin.py`
- **Cost:** None.
