// Publishes orders with KafkaJS, and otherwise does what kafka_service.py does.

const { randomUUID } = require("node:crypto");
const http = require("node:http");
const { json } = require("node:stream/consumers");
const { CompressionTypes, Kafka, Partitioners } = require("kafkajs");

const { KAFKA_ADDRESS, LISTEN_ADDRESS, VARIANT } = process.env;
const kafka = KAFKA_ADDRESS && new Kafka({ brokers: [KAFKA_ADDRESS] });
const settings = { idempotent: true, createPartitioner: Partitioners.DefaultPartitioner };
const producer = kafka?.producer(settings);
const transactionalProducer = kafka?.producer({ ...settings, transactionalId: "checkout" });
let lastTransaction = Promise.resolve();

async function startClients() {
  const admin = kafka.admin();
  await admin.createTopics({ topics: [{ topic: "orders" }] });
  const consumer = kafka.consumer({ groupId: "checkout", maxWaitTimeInMs: 100 });
  const hasFetched = new Promise((resolve) => consumer.on(consumer.events.FETCH, resolve));
  consumer.on(consumer.events.CRASH, () => process.exit(1));
  await consumer.subscribe({ topics: ["stock"] });
  await consumer.run({ eachMessage: () => process.exit(1) });
  await Promise.all([hasFetched, producer.connect(), transactionalProducer.connect()]);
  // A background job.
  setInterval(() => producer.send({ topic: "heartbeats", messages: [{ value: "alive" }] }), 300);
}

async function publishOrder(sender, { order, codec }, fault) {
  const total = fault === "value" ? 1201 : 1200;
  const record = {
    topic: fault === "topic" ? "orders.v2" : "orders",
    compression: codec ? CompressionTypes.GZIP : CompressionTypes.None,
    messages: [
      {
        key: fault === "key" ? "order" : `order-${order}`,
        value: JSON.stringify({ event_id: randomUUID(), time: new Date(), order, total }),
        headers: { kind: [fault === "header" ? "created" : "paid", "order"] },
      },
    ],
  };
  for (let count = { missing: 0, extra: 2 }[fault] ?? 1; count > 0; count--) {
    await sender.send(record);
  }
}

async function runTransactions(body, fault) {
  const aborted = await transactionalProducer.transaction();
  await publishOrder(aborted, body, fault === "aborted" && "value");
  await aborted.abort();
  const committed = await transactionalProducer.transaction();
  await publishOrder(committed, body, fault);
  await committed.commit();
}

async function handleRequest(request, response) {
  const body = await json(request);
  const fault = VARIANT === "faulty" && body.fault;
  if (kafka && request.url === "/transact") {
    lastTransaction = lastTransaction.then(() => runTransactions(body, fault));
    await lastTransaction;
  } else if (kafka) {
    const publication = publishOrder(producer, body, fault);
    if (request.url === "/send") await publication;
  }
  response.end();
}

const [host, port] = LISTEN_ADDRESS.split(":");
Promise.resolve(kafka && startClients()).then(() =>
  http.createServer(handleRequest).listen(port, host),
);
