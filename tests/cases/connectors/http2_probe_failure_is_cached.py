"""WIRE-6: TEE-1: two-way Connect streams fail for 60 s after a short stall of the upstream.

Trigger:  the upstream is paused for 7 s, and one stream arrives meanwhile.
Expected: that stream and the later ones succeed, as they do directly.
Actual:   all get 505 from the healthy upstream for a further 60 s.
Cause:    `probe_http2` (crates/proxy/src/upstream.rs) cached every failure but `ConnectionRefused` as
          "no HTTP/2": a timeout, a reset, a DNS error and an unreachable host.
--control: the pause lasts 2 s, which is below `connect_timeout`.
"""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from proxy_fixture import IS_CONTROL, NODE, allocate_port, run_test

ENVIRONMENT = os.environ | {"NODE_PATH": str(Path(".tools/node/node_modules").resolve())}
PROGRAM = """
const { readFileSync } = require("node:fs");
const http2 = require("node:http2");
const { create, createFileRegistry } = require("@bufbuild/protobuf");
const { FileDescriptorSetSchema } = require("@bufbuild/protobuf/wkt");
const { createClient } = require("@connectrpc/connect");
const { connectNodeAdapter, createConnectTransport } = require("@connectrpc/connect-node");

const streams = { clientStreaming: true, serverStreaming: true };
const method = { name: "Echo", inputType: ".shop.Note", outputType: ".shop.Note", ...streams };
const file = {
  name: "shop.proto", package: "shop", syntax: "proto3",
  messageType: [{ name: "Note", field: [{ name: "text", number: 1, type: 9, label: 1 }] }],
  service: [{ name: "Chat", method: [method] }],
};
const service =
  createFileRegistry(create(FileDescriptorSetSchema, { file: [file] })).getService("shop.Chat");
const [role, address] = process.argv.slice(2);
const [key, cert] = ["key.pem", "certificate.pem"].map((path) => readFileSync(path));

async function callEcho() {
  const options = { baseUrl: address, httpVersion: "2", nodeOptions: { ca: cert } };
  const notes = (async function* () { for (const text of "abc") yield { text }; })();
  const texts = [];
  for await (const note of createClient(service, createConnectTransport(options)).echo(notes)) {
    texts.push(note.text);
  }
  return texts.join();
}

if (role === "server") {
  const routes = (router) => router.service(service, { async *echo(notes) { yield* notes; } });
  http2.createSecureServer({ key, cert, allowHTTP1: true }, connectNodeAdapter({ routes }))
    .listen(Number(address), "127.0.0.1");
} else {
  callEcho().catch(String).then((text) => { console.log(text); process.exit(0); });
}
"""


def call_echo(fixture, url):
    command = [NODE, "chat.cjs", "client", url]
    options = {"cwd": fixture.directory, "env": ENVIRONMENT, "text": True, "timeout": 30}
    return subprocess.check_output(command, **options).strip()


def test_case(fixture):
    command = (
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem "
        "-subj /CN=chat.test -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    subprocess.run(command.split(), cwd=fixture.directory, check=True, capture_output=True)
    fixture.write_file("chat.cjs", PROGRAM)
    server_port = allocate_port()
    command = [NODE, "chat.cjs", "server", server_port]
    server = fixture.start_process(command, server_port, env=ENVIRONMENT)
    server_url = f"https://127.0.0.1:{server_port}"
    expected = call_echo(fixture, server_url)
    assert expected == "a,b,c", f"the direct call returned {expected!r}"
    settings = 'proxy.upstream_ca_file = "certificate.pem"\n'
    port, _ = fixture.start_proxy("gateway", server_url, settings + "proxy.thread_count = 1")
    assert call_echo(fixture, f"http://127.0.0.1:{port}") == expected

    def call_across_pause(url):
        server.send_signal(signal.SIGSTOP)
        threading.Timer(2 if IS_CONTROL else 7, server.send_signal, [signal.SIGCONT]).start()
        results = []
        for _ in range(4):
            results.append(call_echo(fixture, url))
            time.sleep(2)
        return results

    expected, actual = map(call_across_pause, [server_url, f"http://127.0.0.1:{port}"])
    return expected == actual, expected, actual


run_test(test_case)
