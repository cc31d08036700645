// A service with carts in Redis, through ioredis. `carts.py` describes its environment.

const { randomUUID } = require("crypto");
const http = require("http");
const Redis = require("ioredis");

const isFaulty = process.env.VARIANT === "faulty";
const isRefactored = process.env.VARIANT === "refactored";
const client = new Redis(process.env.REDIS_URL);
client.defineCommand("releaseLock", {
  numberOfKeys: 1,
  lua: "if redis.call('GET', KEYS[1]) == ARGV[1] then redis.call('DEL', KEYS[1]) end",
});
client.defineCommand("submitOrder", {
  numberOfKeys: 2,
  lua: `redis.call('RPUSH', KEYS[1], ARGV[1])
        if ARGV[2] == 'clear' then redis.call('DEL', KEYS[2]) end`,
});

const routes = {
  async "/profile"(label, query) {
    if (isFaulty) await client.incr(`views:${label}`);
    return client.hgetall(`profile:${query.get("email")}`);
  },
  async "/add"(label) {
    const key = `cart:${label}`;
    const quantity = Number(await client.hget(key, "quantity"));
    if (isRefactored) {
      await client.hset(key, "quantity", quantity + 1);
      await client.pexpire(key, 3_600_000);
    } else {
      const increment = isFaulty && quantity === 1 ? 2 : 1;
      await client.multi().hincrby(key, "quantity", increment).expire(key, 3600).exec();
    }
  },
  async "/quote"(label) {
    const [token, quote] = [randomUUID(), JSON.stringify({ id: randomUUID(), cents: 250 })];
    await client.set(`lock:${label}`, token, "PX", 30_000, "NX");
    if (isRefactored) {
      await client.set(`quote:${label}`, quote);
      await client.expire(`quote:${label}`, 60);
    } else {
      await client.setex(`quote:${label}`, 60, quote);
    }
    await client.releaseLock(`lock:${label}`, token);
  },
  async "/online"(label) {
    await client.setex(`online:${label}`, isFaulty ? 55 : 60, 1);
  },
  async "/menu"() {
    const isCached = !(await client.set("menu", 5, "NX"));
    return { total: isFaulty && isCached ? 6 : 5 };
  },
  async "/checkout"(label) {
    await client.submitOrder("orders", `cart:${label}`, label, isFaulty ? "keep" : "clear");
  },
};

const server = http.createServer(async (request, response) => {
  const url = new URL(request.url, "http://service.test");
  const result = await routes[url.pathname](request.headers["x-label"], url.searchParams);
  response.setHeader("content-type", "application/json");
  response.end(JSON.stringify(result ?? {}));
});
const [host, port] = process.env.LISTEN_ADDRESS.split(":");
client.once("ready", () => server.listen(Number(port), host));
