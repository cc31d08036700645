"""DATABASE-14: REPLAY-8 ("keeps the candidate's own column values for the session"), B19:
restoring a column fires a trigger again.

Trigger:  the candidate's migration adds `previous_amount` and a BEFORE UPDATE trigger that
fills it. A session changes an
          amount and then reads the previous one, which production's version takes from a
          history table. The read also returns a value that another writer changes, so that it
          runs on production's state.
Expected: no mismatch. The candidate wrote previous_amount = 500 and must read that.
Actual:   every read is a mismatch: the candidate reads 900.
Cause:    crates/database/src/setup.rs:19-20. The session that restores the candidate's own
values does not set
          shadowtee.suppresses_triggers, and the migration's triggers are enabled ALWAYS
          (writer/triggers.rs:61-63), so the restoring UPDATE fires them.
Control:  the trigger is `BEFORE UPDATE OF amount`, which is the same for every statement of the
service."""

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

MIGRATION = f"""
ALTER TABLE prices ADD previous_amount int;
CREATE FUNCTION keep_previous_amount() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.previous_amount := OLD.amount; RETURN NEW; END $$;
CREATE TRIGGER keep_previous_amount BEFORE UPDATE {"OF amount" if IS_CONTROL else ""} ON prices
FOR EACH ROW EXECUTE FUNCTION keep_previous_amount();
"""
case = DatabaseCase(
    schema="""
CREATE TABLE prices (item_id int PRIMARY KEY, amount int);
INSERT INTO prices SELECT generate_series(7000, 7999), 500;
CREATE TABLE price_history (item_id int PRIMARY KEY, amount int);
CREATE TABLE stock (id int PRIMARY KEY, quantity int);
INSERT INTO stock VALUES (1, 1000);
""",
    migration=MIGRATION,
    policy="""
[inbound."POST /prices/{item_id}"]
keep = ["path.item_id"]
[inbound."GET /prices/{item_id}"]
keep = ["path.item_id", "response.previous_amount", "response.quantity"]
[table."*"]
keep = ["id", "item_id", "amount", "previous_amount", "quantity"]
""",
)


@case.add_route("POST /prices/{item_id}")
def change_price(request):
    item_id = request.path_parameters["item_id"]
    request.execute_sql(
        "INSERT INTO price_history SELECT item_id, amount FROM prices WHERE item_id = %s; "
        "UPDATE prices SET amount = 900 WHERE item_id = %s",
        item_id,
        item_id,
    )
    return Response({})


@case.add_route("GET /prices/{item_id}")
def get_price(request):
    column, table = (
        ("previous_amount", "prices") if request.is_regressed else ("amount", "price_history")
    )
    query = f"SELECT {column} AS previous_amount, quantity FROM {table}, stock WHERE item_id = %s"
    return Response(dict(request.execute_sql(query, request.path_parameters["item_id"])[0]))


def test_case(cluster):
    for item_id in range(7100, 7112):
        cluster.execute_in_production("UPDATE stock SET quantity = quantity - 1")
        cluster.send_request("write", "POST", f"/prices/{item_id}", {}, session=f"session{item_id}")
        cluster.send_request("read", "GET", f"/prices/{item_id}", session=f"session{item_id}")
    outcomes = cluster.replay_traffic("v2")["read"]
    return outcomes["mismatch"] == 0, f"expected: no mismatch in 12 reads; actual: {dict(outcomes)}"


case.run_test(test_case)
