"""CONNECT-18: production's own version gets no mismatch, and transport headers are not
differences.

Trigger: a Java service calls its provider with `HttpClient.newHttpClient()` at the recorder's
http:// base URL. By default that client adds `Upgrade: h2c`, `HTTP2-Settings` and `Connection:
Upgrade, HTTP2-Settings`.
Expected: 20 matches.
Actual: every request with a call differs in `headers.upgrade` and `headers.http2-settings`. All
20 are inconclusive, so the gate can never pass.
Cause: the recorder removes both fields before it copies the call
(crates/proxy/src/http1/head.rs:71-96), the interceptor keeps them
(crates/interceptor/src/server/calls.rs:142-154), and `is_incidental` lists neither
(crates/diff/src/channel/message.rs:12-60).

--control selects HTTP/1.1 in the client. JAVA names the java program of a JDK (default: java).
"""

import glob
import os
import shutil
import sys
import tempfile

from cluster import Case
from cluster_fixture import IS_CONTROL, get_gate_status, run_case

SOURCE = """
import com.sun.net.httpserver.HttpServer;
import java.net.*;
import java.net.http.*;

public class Service {
    public static void main(String[] arguments) throws Exception {
        var client = System.getenv("CLIENT").equals("default") ? HttpClient.newHttpClient()
            : HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0])), 64);
        server.createContext("/quote", exchange -> {
            var call = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + System.getenv("RECORDER_PORT") + "/fees"));
            var baggage = exchange.getRequestHeaders().getFirst("baggage");
            if (baggage != null) call.header("baggage", baggage);
            var body = client.sendAsync(call.build(), HttpResponse.BodyHandlers.ofByteArray()).join().body();
            exchange.getResponseHeaders().set("content-type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
"""
if sys.argv[1:2] == ["--serve"]:
    source_path = os.path.join(
        tempfile.mkdtemp(dir=os.environ.get("SOURCE_DIRECTORY")), "Service.java"
    )
    with open(source_path, "w") as source_file:
        source_file.write(SOURCE)
    os.execv(
        os.environ["JAVA"],
        [
            os.environ["JAVA"],
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            source_path,
            sys.argv[2],
        ],
    )

java_path = os.path.realpath(shutil.which(os.environ.get("JAVA", "java")) or "java")
java_mounts = (
    glob.glob("/etc/java-*")
    if java_path.startswith("/usr/")
    else [os.path.dirname(os.path.dirname(java_path))]
)
case = Case(
    environment={"JAVA": java_path, "CLIENT": "http1" if IS_CONTROL else "default"},
    production_environment={"SOURCE_DIRECTORY": "."},
    mounts=java_mounts,
    policy="""
[inbound."GET /quote"]
keep = ["response.fee"]
[outbound."GET 127.0.0.1/fees"]
keep = ["response.fee"]
""",
)


@case.add_provider_route("GET /fees")
def get_fees(request):
    return {"fee": 250}


def test_case(cluster):
    for _ in range(20):
        assert cluster.send_request("quote", "GET", "/quote").parse_json() == {"fee": 250}
    outcomes = dict(cluster.replay_traffic("v1")["quote"])
    gate_status = get_gate_status(cluster)
    actual = f"{outcomes} and gate exit status {gate_status}"
    return outcomes == {"match": 20}, "20 matches", actual


run_case(case, test_case)
