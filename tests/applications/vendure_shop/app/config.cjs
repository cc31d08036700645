// The configuration of production, the control and the candidate. HAS_REGRESSIONS is set only for the candidate.
const { NodeTracerProvider } = require("@opentelemetry/sdk-trace-node");
const { registerInstrumentations } = require("@opentelemetry/instrumentation");
const { HttpInstrumentation } = require("@opentelemetry/instrumentation-http");
const { UndiciInstrumentation } = require("@opentelemetry/instrumentation-undici");

// Without an exporter, OpenTelemetry only propagates `traceparent` and `baggage`.
new NodeTracerProvider().register();
registerInstrumentations({ instrumentations: [new HttpInstrumentation(), new UndiciInstrumentation()] });
require("http");

const bcrypt = require("bcrypt");
const vendure = require("@vendure/core");
const { LoyaltyPlugin } = require("./loyalty.cjs");

const hasRegressions = Boolean(process.env.HAS_REGRESSIONS);

async function createPayment(context, order, amount) {
  // Regression `charge_without_shipping`.
  const chargedAmount = hasRegressions && order.lines.length >= 4 ? amount - order.shippingWithTax : amount;
  const response = await fetch(`${process.env.PAYMENT_URL}/v1/charges`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ amount: chargedAmount, currency: order.currencyCode, reference: order.code }),
  });
  if (!response.ok) {
    return { amount, state: "Error", errorMessage: `the provider answered with status ${response.status}` };
  }
  const { id } = await response.json();
  // Regression `truncated_transaction_id`.
  const transactionId = hasRegressions && order.lines.length === 1 ? id.slice(0, 12) : id;
  return { amount, state: "Settled", transactionId };
}

const cardHandler = new vendure.PaymentMethodHandler({
  code: "card",
  description: [{ languageCode: "en", value: "Card" }],
  args: {},
  createPayment,
  settlePayment: () => ({ success: true }),
});

module.exports = {
  apiOptions: { hostname: "127.0.0.1", port: Number(process.env.PORT) },
  authOptions: {
    tokenMethod: "cookie",
    requireVerification: false,
    cookieOptions: { secret: process.env.COOKIE_SECRET },
    // With the default cost of 12, logins would use most of the test's CPU time.
    passwordHashingStrategy: { hash: (password) => bcrypt.hash(password, 6), check: bcrypt.compare },
  },
  // Regression `wrong_stock_level`.
  catalogOptions: { stockDisplayStrategy: new vendure.DefaultStockDisplayStrategy(hasRegressions ? 20 : 2) },
  dbConnectionOptions: { type: "postgres", url: process.env.DATABASE_URL, synchronize: false, extra: { max: 40 } },
  paymentOptions: { paymentMethodHandlers: [cardHandler] },
  plugins: [vendure.DefaultJobQueuePlugin.init({}), LoyaltyPlugin],
  logger: new vendure.DefaultLogger({ level: vendure.LogLevel.Warn }),
};
