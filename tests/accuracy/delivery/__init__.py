"""A food delivery marketplace, in which several actors and programs write the same rows.

`service` is the program under test, and knows nothing about shadowtee. `traffic` has its clients,
its providers and the programs that write directly to its database.
"""
