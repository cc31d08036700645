"""pretix, a ticket shop on Django with Celery and Redis."""
