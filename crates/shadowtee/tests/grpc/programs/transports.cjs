// One interface to grpc-js and to Connect for Node.js. A method takes an async iterable of messages
// and the metadata as `Headers`, returns an async iterable of messages, and throws a `ConnectError`.
const { readFileSync } = require("node:fs");
const http = require("node:http");
const { create, createFileRegistry, fromBinary, toBinary } = require("@bufbuild/protobuf");
const { FileDescriptorSetSchema } = require("@bufbuild/protobuf/wkt");
const { ConnectError, createClient } = require("@connectrpc/connect");
const connect = require("@connectrpc/connect-node");
const grpc = require("@grpc/grpc-js");

const descriptorSet = readFileSync(`${process.env.GENERATED_DIRECTORY}/shop.binpb`);
const registry = createFileRegistry(fromBinary(FileDescriptorSetSchema, descriptorSet));
const service = registry.getService("shop.v1.Shop");
const statusType = registry.getMessage("google.rpc.Status");
const DETAILS_FIELD = "grpc-status-details-bin";
const TYPE_URL_PREFIX = "type.googleapis.com/";

const hasRequestStream = (method) => /client|bidi/.test(method.methodKind);
const hasResponseStream = (method) => /server|bidi/.test(method.methodKind);
const mapMethods = (convert) =>
  Object.fromEntries(service.methods.map((method) => [method.localName, convert(method)]));
const serializeMessage = (type, message) => Buffer.from(toBinary(type, create(type, message)));

async function collectMessages(messages) {
  const collected = [];
  for await (const message of messages) collected.push(message);
  return collected;
}

const definition = mapMethods((method) => ({
  path: `/${service.typeName}/${method.name}`,
  requestStream: hasRequestStream(method),
  responseStream: hasResponseStream(method),
  requestSerialize: (message) => serializeMessage(method.input, message),
  requestDeserialize: (bytes) => fromBinary(method.input, bytes),
  responseSerialize: (message) => serializeMessage(method.output, message),
  responseDeserialize: (bytes) => fromBinary(method.output, bytes),
}));

function convertFromGrpcError({ code, details: message, metadata }) {
  const error = new ConnectError(message, code);
  const statuses = metadata.get(DETAILS_FIELD).map((bytes) => fromBinary(statusType, bytes));
  error.details = (statuses[0]?.details ?? []).map(({ typeUrl, value }) => ({
    type: typeUrl.replace(TYPE_URL_PREFIX, ""),
    value,
  }));
  return error;
}

function convertToGrpcError({ code, rawMessage: message, details: errorDetails }) {
  const details = errorDetails.map(({ type, value }) => ({ typeUrl: TYPE_URL_PREFIX + type, value }));
  const metadata = new grpc.Metadata();
  metadata.set(DETAILS_FIELD, serializeMessage(statusType, { code, message, details }));
  return { code, details: message, metadata };
}

function createGrpcClient(address) {
  const Client = grpc.makeGenericClientConstructor(definition, service.typeName);
  const options = { "grpc.enable_http_proxy": 0 };
  const client = new Client(address, grpc.credentials.createInsecure(), options);
  return mapMethods(
    (method) =>
      async function* (requests, headers) {
        const parameters = hasRequestStream(method) ? [] : await collectMessages(requests);
        parameters.push(grpc.Metadata.fromHttp2Headers(Object.fromEntries(headers)));
        const response = new Promise((resolve) => {
          if (!hasResponseStream(method)) parameters.push((...result) => resolve(result));
        });
        const call = client[method.localName](...parameters);
        (async () => {
          if (!hasRequestStream(method)) return;
          for await (const request of requests) call.write(request);
          call.end();
        })();
        try {
          if (hasResponseStream(method)) return yield* call;
          const [error, message] = await response;
          if (error) throw error;
          yield message;
        } catch (error) {
          throw convertFromGrpcError(error);
        }
      },
  );
}

function serveGrpc(address, methods) {
  const server = new grpc.Server();
  const handlers = mapMethods((method) => async (call, callback) => {
    const requests = hasRequestStream(method) ? call.iterator({ destroyOnReturn: false }) : [call.request];
    const headers = new Headers({ baggage: call.metadata.get("baggage") });
    const responses = methods[method.localName](requests, headers);
    try {
      if (callback) return callback(null, (await collectMessages(responses))[0]);
      for await (const response of responses) call.write(response);
      call.end();
    } catch (error) {
      (callback ?? call.emit.bind(call, "error"))(convertToGrpcError(ConnectError.from(error)));
    }
  });
  server.addService(definition, handlers);
  server.bindAsync(address, grpc.ServerCredentials.createInsecure(), () => {});
}

// `protocol` is `connect`, `connect-json` or `grpc-web`.
function createConnectClient(protocol, address) {
  const createTransport =
    protocol === "grpc-web" ? connect.createGrpcWebTransport : connect.createConnectTransport;
  const transport = createTransport({
    baseUrl: `http://${address}`,
    httpVersion: "1.1",
    useBinaryFormat: protocol !== "connect-json",
    jsonOptions: { registry },
    sendCompression: connect.compressionGzip,
    compressMinBytes: 0,
  });
  const client = createClient(service, transport);
  return mapMethods(
    (method) =>
      async function* (requests, headers) {
        const stream = (async function* () {
          yield* requests;
        })();
        const request = hasRequestStream(method) ? stream : (await collectMessages(requests))[0];
        const response = client[method.localName](request, { headers });
        yield* hasResponseStream(method) ? response : [await response];
      },
  );
}

function serveConnect(address, methods) {
  const handlers = mapMethods((method) => (request, context) => {
    const requests = hasRequestStream(method) ? request : [request];
    const responses = methods[method.localName](requests, context.requestHeader);
    return hasResponseStream(method) ? responses : collectMessages(responses).then((all) => all[0]);
  });
  const routes = (router) => router.service(service, handlers);
  const options = { routes, jsonOptions: { registry }, compressMinBytes: 0 };
  const [host, port] = address.split(":");
  http.createServer(connect.connectNodeAdapter(options)).listen(port, host);
}

module.exports = {
  collectMessages,
  registry,
  serializeMessage,
  createShopClient: (protocol, address) =>
    protocol === "grpc" ? createGrpcClient(address) : createConnectClient(protocol, address),
  serveShop: (protocol, address, methods) =>
    (protocol === "grpc" ? serveGrpc : serveConnect)(address, methods),
};
