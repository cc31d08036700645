"""Identical versions must give no mismatch when one session inserts a row and the next, after
that response, counts it."""

from stress_cluster import (
    DATABASE,
    PSQL,
    configure_cluster,
    exit_with_result,
    get_json,
    run_shadowtee,
    send_request,
    start_cluster,
    start_postgres,
)

start_postgres("create table likes(id bigserial primary key, post_id int)")
configure_cluster(
    """[inbound."GET /{action}/{id}"]\nkeep = ["path.action", "path.id", "response.count"]\n[table.likes]\nkeep = ["id", "post_id"]""",
    f"""
import threading
client = subprocess.Popen({PSQL[:3]}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
lock = threading.Lock()
def build_response(path):
    _, action, post_id = path.split("/")
    with lock:
        if action == "like":
            client.stdin.write(f"insert into likes(post_id) values ({{post_id}}) returning 0;" + chr(10))
        else:
            client.stdin.write(f"select count(*) from likes where post_id = {{post_id}};" + chr(10))
        return {{"count": int(client.stdout.readline())}}""",
    extra_sections=DATABASE,
)
assert start_cluster()
for index in range(600):
    send_request(f"/like/{index}", f"writer-{index}")
    send_request(f"/count/{index}", f"reader-{index}")
run_shadowtee("run", "stop", "--wait", check=True)
verdicts = get_json("report")["verdicts"]
exit_with_result(verdicts["mismatch"] == 0, verdicts)
