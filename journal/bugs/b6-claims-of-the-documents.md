# The documents claimed what known bugs refute (B6)

- **Found by:** a review of the documents (a model).
- **How it showed:** The README said that every promise holds under faults, and its figures omitted four failed checks
  of the fleet, its echo server and false matches.
- **Cause:** Failures were recorded as limits on other pages, and the README was not revised.
- **Fix:** The README lists the known issues, and each figure has its build and what failed. Limits that were written
  after a failing run are known issues now.
- **Test:** None.
