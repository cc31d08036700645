"""A service whose state is in PostgreSQL, for the tests of whole runs.

Environment: LISTEN_ADDRESS, DATABASE_URL, PSQL, HOLD_SECONDS, STARTUP_QUERY, and VARIANT
(correct or faulty).
"""

import functools
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SURCHARGE = 1 if os.environ.get("VARIANT") == "faulty" else 0
AUDIT_ID = 48213977
PSQL_COMMAND = [os.environ["PSQL"], "-XqAt", os.environ["DATABASE_URL"]]
QUERIES = {
    "/total": f"SELECT sum(price) + {SURCHARGE} FROM items",
    # Returns how often the session has called it.
    "/visit": """INSERT INTO visits (label) VALUES (:'label');
                 SELECT count(*) FROM visits WHERE label = :'label'""",
    # The rows name no request. The faulty variant adds a second row for the session `twice`.
    "/like": rf"""SELECT FROM pg_sleep(:delay) \gset
                  INSERT INTO visits (label) VALUES (NULL);
                  INSERT INTO visits (label)
                  SELECT NULL WHERE :'label' = 'twice' AND {SURCHARGE} = 1;
                  SELECT FROM pg_sleep(:delay) \gset
                  SELECT 0""",
    # Runs after the response.
    "/audit": rf"""SELECT FROM pg_sleep(:delay) \gset
                  INSERT INTO blobs SELECT {AUDIT_ID}, sum(price) FROM items""",
    # Returns how many offers have not expired.
    "/offers": "SELECT count(*) FROM blobs WHERE content::timestamptz > now()",
    "/audits": "SELECT count(*) FROM blobs",
    # Runs after the response. No key of the row is in the request.
    "/note": r"""SELECT FROM pg_sleep(:delay) \gset
                 INSERT INTO visits (label) VALUES (:'label' || ' note')""",
    "/mark": r"""SELECT FROM pg_sleep(0.15) \gset
                 INSERT INTO visits (label) VALUES (:'label' || ' mark'); SELECT 0""",
    # Returns 1 if the first row is that of /note.
    "/first": "SELECT (label LIKE '% note')::int FROM visits ORDER BY id LIMIT 1",
    # Returns the stock that is left. With HOLD_SECONDS, the session `first` buys after the others.
    # The faulty variant is off by one for the session `alone`.
    "/buy": rf"""SELECT FROM pg_sleep(:delay * (:'label' = 'first')::int) \gset
                 UPDATE items SET price = price - 1
                 RETURNING price + {SURCHARGE} * (:'label' = 'alone')::int""",
    # The faulty variant is off by one after the session's second visit.
    "/visits": f"""SELECT count(*) + {SURCHARGE} * (count(*) = 2)::int
                   FROM visits WHERE label = :'label'""",
    # Is idempotent, and returns the stored value. The first attempt adds 1000 and answers late.
    "/claim": rf"""INSERT INTO blobs VALUES (5, {SURCHARGE}) ON CONFLICT DO NOTHING;
                   \set is_first :ROW_COUNT
                   SELECT FROM pg_sleep(2 * :is_first) \gset
                   SELECT content::int + 1000 * :is_first FROM blobs WHERE id = 5""",
    # Is cached for as long as the process runs.
    "/price": f"SELECT price + {SURCHARGE} FROM items",
    "/scratch": rf"""CREATE TEMP TABLE scratch AS TABLE items;
                    SELECT FROM pg_sleep(0.3) \gset
                    SELECT sum(price) + {SURCHARGE} FROM scratch""",
    "/clear": f"TRUNCATE visits; SELECT sum(price) + {SURCHARGE} FROM items",
    # With STARTUP_QUERY, it needs the row that the start has written.
    "/seeded": "SELECT sum(price) FROM items"
    + (", blobs WHERE blobs.id = 7" if "STARTUP_QUERY" in os.environ else ""),
    "/fill": "INSERT INTO blobs VALUES (1, repeat('x', 4000000)); SELECT 0",
    # Returns how much the total changed during the request.
    "/hold": r"""SELECT sum(price) AS before FROM items \gset
                 SELECT FROM pg_sleep(:delay) \gset
                 SELECT sum(price) - :before FROM items""",
}


CACHE = {}


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        self.do_POST()

    def do_POST(self):
        variables = [f"--set=label={self.headers['x-label']}"]
        variables.append(f"--set=delay={os.environ.get('HOLD_SECONDS', 0)}")
        run_query = functools.partial(
            subprocess.check_output, PSQL_COMMAND + variables, input=QUERIES[self.path], text=True
        )
        is_late = self.path in ("/audit", "/note")
        if is_late:
            threading.Thread(target=run_query).start()
        value = AUDIT_ID if is_late else CACHE.get(self.path) or run_query()
        if self.path == "/price":
            CACHE[self.path] = value
        content = f'{{"total": {int(value)}}}'.encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


if "STARTUP_QUERY" in os.environ:
    subprocess.run(PSQL_COMMAND, input=os.environ["STARTUP_QUERY"], text=True, check=True)
host, port = os.environ["LISTEN_ADDRESS"].split(":")
ThreadingHTTPServer((host, int(port)), Handler).serve_forever()
