"""CLIENT-2: TEE-1, docs/grpc.md ("The gateway and recorder need no setting"): a two-way Connect
stream fails through a gateway or a recorder, although it works directly.

Trigger:  Connect for Node.js as client and server, over TLS with HTTP/2. The server also accepts
          HTTP/1.1. The client calls a method that streams both ways. The proxy has its defaults.
Expected: the three echoes that the client gets from the server directly.
Actual:   every call fails, because the server answers 505: such a stream needs HTTP/2.
Cause:    `needs_http2` (crates/proxy/src/exchange.rs) is true only for `application/grpc`, so the
          proxy forwards an HTTP/2 request of `application/connect+proto` over HTTP/1.1. The
          worker's `Call::needs_http2` (crates/grpc/src/call/mod.rs) has the missing case.
Control:  `proxy.upstream_http2 = true`.
"""

import os
import subprocess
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
    fixture.start_process([NODE, "chat.cjs", "server", server_port], server_port, env=ENVIRONMENT)
    server_url = f"https://127.0.0.1:{server_port}"
    expected = call_echo(fixture, server_url)
    assert expected == "a,b,c", f"the direct call returned {expected!r}"
    settings = 'proxy.upstream_ca_file = "certificate.pem"\n'
    settings += "proxy.upstream_http2 = true" * IS_CONTROL
    actual = {}
    for role in ("gateway", "recorder"):
        port, _ = fixture.start_proxy(role, server_url, settings)
        actual[role] = call_echo(fixture, f"http://127.0.0.1:{port}")
    return set(actual.values()) == {expected}, expected, actual


run_test(test_case)
