// The Node.js server of background.rs.
const crypto = require("node:crypto");
const { once } = require("node:events");
const http = require("node:http");
const net = require("node:net");
const { promisify } = require("node:util");

const cache = net.connect(6379, "127.0.0.1");

async function runJob(connection) {
  await promisify(crypto.pbkdf2)("password", "salt", 10, 32, "sha256");
  cache.write("INCR jobs\r\n");
  await once(cache, "data");
  const [response] = await once(http.get("http://pay.test/"), "response");
  await once(response.resume(), "end");
  connection.write("finished\n");
}

async function runLateJob(connection, sleepCount) {
  for (let index = 0; index < sleepCount; index++) {
    await promisify(setTimeout)(700);
  }
  await runJob(connection);
}

function serveConnection(connection) {
  connection.on("data", (data) => {
    const command = data.toString();
    if (command === "t") {
      connection.write(`${Date.now()}\n`);
    } else if (command === "w") {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
      connection.write("expired\n");
    } else if (Number(command)) {
      connection.write("accepted\n");
      runLateJob(connection, Number(command));
    } else {
      connection.write("accepted\n");
      runJob(connection);
    }
  });
}

net.createServer(serveConnection).listen(80);
