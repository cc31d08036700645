// Usage: main.cjs server|worker|populate
const config = require("./config.cjs");
const { bootstrap, bootstrapWorker } = require("@vendure/core");

async function startWorker() {
  await (await bootstrapWorker(config)).startJobQueue();
  console.log("the worker is ready");
}

// Creates the schema, and imports Vendure's sample catalog.
async function populateDatabase() {
  const initialData = require("@vendure/create/assets/initial-data.json");
  initialData.collections = [];
  initialData.paymentMethods = [{ name: "Card", handler: { code: "card", arguments: [] } }];
  config.dbConnectionOptions.synchronize = true;
  const catalogPath = require.resolve("@vendure/create/assets/products.csv");
  const application = await require("@vendure/core/cli").populate(() => bootstrap(config), initialData, catalogPath);
  await application.close();
  process.exit(0);
}

const commands = { server: () => bootstrap(config), worker: startWorker, populate: populateDatabase };
commands[process.argv[2]]();
