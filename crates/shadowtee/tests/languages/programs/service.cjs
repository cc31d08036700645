// A checkout that uses Stripe's and Twilio's SDKs, a pg pool and OpenTelemetry.

const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { NodeTracerProvider } = require("@opentelemetry/sdk-trace-node");

// The instrumentation patches modules that are loaded after it.
new NodeTracerProvider().register();
new HttpInstrumentation().enable();

const http = require("http");
const { json } = require("stream/consumers");
const { HttpsProxyAgent } = require("https-proxy-agent");
const { Pool } = require("pg");
const Stripe = require("stripe");
const twilio = require("twilio");

const { IS_FAULTY, DATABASE_URL, HTTPS_PROXY } = process.env;
const pool = new Pool({ connectionString: DATABASE_URL });
const payments = new Stripe("sk_test_placeholder", {
  host: "api.stripe.test",
  httpAgent: HTTPS_PROXY && new HttpsProxyAgent(HTTPS_PROXY),
});
const messaging = twilio("AC00000000000000000000000000000001", "placeholder");
messaging.api.baseUrl = "https://api.twilio.test";

async function createOrder(order) {
  const parameters = { amount: order.amount, currency: "gbp" };
  const payment = await payments.paymentIntents.create(parameters);
  if (IS_FAULTY) {
    await payments.paymentIntents.create(parameters);
  }
  const statuses = [];
  while (!statuses.includes("succeeded")) {
    statuses.push((await payments.paymentIntents.retrieve(payment.id)).status);
  }
  await pool.query("INSERT INTO orders (payment, phone) VALUES ($1, $2)", [payment.id, order.phone]);
  const message = await messaging.messages.create({
    to: order.phone,
    from: "+447700900999",
    body: "Paid",
  });
  return { payment: payment.id, statuses, message: message.sid };
}

async function handleRequest(request, response) {
  let [status, result] = [502, {}];
  try {
    [status, result] = [201, await createOrder(await json(request))];
  } catch (error) {
    console.error(error.message);
  }
  response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(result));
}

http.createServer(handleRequest).listen(8080);
