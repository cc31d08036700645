"""TRIAL-2, TRIAL-3, TRIAL-5: the unedited draft gives a field and a column with its values one action.

Trigger: `{"item": 2}` refers to `shop_item.id`. The first segment of a path is the only slug of a
table of tenants, or the only handle of a table of users. API clients have a header, and browsers
a cookie.
Expected: every request matches, the handle is not stored, and the session key has both sources.
"""

import tomllib

from cluster import Response
from drafted_policy import run_setup
from user_cluster import Case, UserCluster, exit_with_result

case = Case(
    policy="",
    schema="""
CREATE TABLE shop_item (id serial PRIMARY KEY, price int);
INSERT INTO shop_item (price) SELECT 100 * n FROM generate_series(1, 3) n;
CREATE TABLE shop_organizer (id serial PRIMARY KEY, name text, slug text UNIQUE);
INSERT INTO shop_organizer (name, slug) VALUES ('Riverside Hall', 'riverside');
CREATE TABLE shop_user (id serial PRIMARY KEY, handle text UNIQUE);
INSERT INTO shop_user (handle) VALUES ('marguerite');
""",
)


class KeylessCluster(UserCluster):
    default_settings = UserCluster.default_settings.copy()
    del default_settings["capture.session_key"]


case.cluster_class = KeylessCluster


def select_row(request, statement, value):
    rows = request.execute_sql(statement, value)
    return dict(rows[0]) if rows else Response({}, 404)


@case.add_route("POST /quotes")
def create_quote(request):
    item_id = request.parse_json()["item"]
    return select_row(request, "SELECT price FROM shop_item WHERE id = %s", item_id)


@case.add_route("GET /{slug}/events")
def get_organizer(request):
    slug = request.path_parameters["slug"]
    return select_row(request, "SELECT id FROM shop_organizer WHERE slug = %s", slug)


@case.add_route("GET /{handle}/feed")
def get_user(request):
    handle = request.path_parameters["handle"]
    return select_row(request, "SELECT id FROM shop_user WHERE handle = %s", handle)


def test_case(cluster):
    def send_traffic():
        for index in range(6):
            token, cookie = f"Token {index % 2}", f"session={index % 2}"
            body = {"item": 1 + index % 3}
            cluster.send_request("quote", "POST", "/quotes", body, {"authorization": token})
            cluster.send_request("events", "GET", "/riverside/events", None, {"cookie": cookie})
            cluster.send_request("feed", "GET", "/marguerite/feed", None, {"cookie": cookie})

    _, draft = run_setup(cluster, send_traffic, "--no-trial")
    cluster.start_shadow_or_exit()
    send_traffic()
    outcomes = cluster.replay_traffic("v1")
    config = tomllib.loads((cluster.directory / "shadowtee.toml").read_text())
    exit_with_result(
        [18, False, [{"cookie": "session"}, {"header": "authorization"}]],
        [
            sum(counter["match"] for counter in outcomes.values()),
            "marguerite" in draft + cluster.run_command("capture", "export"),
            config["capture"]["session_key"],
        ],
    )


case.run_test(test_case, starts_shadow=False)
