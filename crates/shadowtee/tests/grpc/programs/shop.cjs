// The roles of shop.py. PROTOCOL is `grpc` for grpc-js, or `connect`, `connect-json` or `grpc-web`
// over HTTP/1.1, which has no two-way streams.
const assert = require("node:assert/strict");
const { randomUUID } = require("node:crypto");
const { readFileSync } = require("node:fs");
const { PassThrough } = require("node:stream");
const { fromBinary } = require("@bufbuild/protobuf");
const { timestampNow } = require("@bufbuild/protobuf/wkt");
const { Code, ConnectError } = require("@connectrpc/connect");
const transports = require("./transports.cjs");

const { collectMessages, createShopClient, registry, serializeMessage, serveShop } = transports;
const { GENERATED_DIRECTORY, LISTEN_ADDRESS, PROTOCOL, ROLE, TARGET_ADDRESS } = process.env;
const IS_FAULTY = Number(ROLE === "faulty");
const MAX_QUANTITY = 9;
const STATE_PAID = 1;

// Sends each of `requests` only after the response to the one before.
async function* exchangeInTurn(method, requests, headers) {
  const pending = new PassThrough({ objectMode: true });
  const responses = method(pending, headers);
  for await (const request of requests) {
    pending.write(request);
    yield (await responses.next()).value;
  }
  pending.end();
  yield* responses;
}

const provider = {
  async *placeOrder([order]) {
    if (order.items.some((item) => item.quantity > MAX_QUANTITY)) {
      const message = `${order.customerName} is 100% over the limit`;
      const error = new ConnectError(message, Code.FailedPrecondition);
      const type = "google.rpc.ErrorInfo";
      const detail = { reason: "LIMIT", metadata: { hawthorne: "Rosalind" } };
      error.details = [{ type, value: serializeMessage(registry.getMessage(type), detail) }];
      throw error;
    }
    const quantity = order.items.reduce((sum, item) => sum + item.quantity, 0);
    yield { ...order, totalCents: BigInt(450 * quantity) };
  },
  listItems: ([order]) => provider.quoteItems(order.items),
  async *addItems(items) {
    yield { items: await collectMessages(items) };
  },
  async *quoteItems(items) {
    for await (const item of items) yield { ...item, priceCents: 450 * item.quantity };
  },
};

function createService() {
  const orders = new Map();
  const client = createShopClient(PROTOCOL, TARGET_ADDRESS);
  const forwardHeaders = (headers) => new Headers({ baggage: headers.get("baggage") });
  return {
    async *placeOrder([request], headers) {
      const responses = client.placeOrder([request], forwardHeaders(headers));
      const [order] = await collectMessages(responses).catch((cause) => {
        const error = new ConnectError(cause.rawMessage, IS_FAULTY ? Code.InvalidArgument : cause.code);
        throw Object.assign(error, { details: cause.details });
      });
      const [orderId, totalCents] = [randomUUID(), order.totalCents + BigInt(IS_FAULTY)];
      orders.set(orderId, request);
      yield { ...order, orderId, totalCents, state: STATE_PAID, placedAt: timestampNow() };
    },
    async *getOrder([{ orderId }]) {
      if (!orders.has(orderId)) throw new ConnectError("no such order", Code.NotFound);
      yield orders.get(orderId);
    },
    async *listItems(requests, headers) {
      let index = 0;
      for await (const item of client.listItems(requests, forwardHeaders(headers))) {
        yield { ...item, priceCents: item.priceCents + index++ * IS_FAULTY };
      }
    },
    addItems: (items, headers) => client.addItems(items, forwardHeaders(headers)),
    quoteItems(items, headers) {
      async function* convertItems() {
        let index = 0;
        for await (const item of items) yield { ...item, quantity: item.quantity + index++ * IS_FAULTY };
      }
      return exchangeInTurn(client.quoteItems, convertItems(), forwardHeaders(headers));
    },
  };
}

async function runClient() {
  const client = createShopClient(PROTOCOL, TARGET_ADDRESS);
  const orderType = registry.getMessage("shop.v1.Order");
  const order = fromBinary(orderType, readFileSync(`${GENERATED_DIRECTORY}/order.bin`));
  // An `Any` of an unknown type has no JSON.
  if (PROTOCOL === "connect-json") order.attachments.pop();
  const owner = Buffer.from("\xfeCordelia", "latin1").toString("base64");
  const headers = new Headers({ "x-session": PROTOCOL, "owner-bin": owner });
  const call = (name, requests) => collectMessages(client[name](requests, headers));
  const [{ orderId, totalCents }] = await call("placeOrder", [order]);
  assert.equal(totalCents, 1350n);
  assert.equal((await call("getOrder", [{ orderId }]))[0].customerName, order.customerName);
  assert.equal((await call("listItems", [order])).length, 2);
  assert.deepEqual((await call("addItems", order.items))[0].items, order.items);
  if (PROTOCOL === "grpc") {
    const quotes = await collectMessages(exchangeInTurn(client.quoteItems, order.items, headers));
    assert.deepEqual(quotes.map((item) => item.priceCents), [450, 900]);
  }
  order.items[0].quantity = MAX_QUANTITY + 1;
  const error = await call("placeOrder", [order]).catch((error) => error);
  assert.deepEqual([error.code, error.details.length], [Code.FailedPrecondition, 1]);
}

if (ROLE === "client") runClient().then(() => process.exit());
else serveShop(PROTOCOL, LISTEN_ADDRESS, ROLE === "provider" ? provider : createService());
