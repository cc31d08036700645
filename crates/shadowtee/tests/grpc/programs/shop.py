"""The shop with grpcio. ROLE is `service`, `faulty` or `provider`, which listen on LISTEN_ADDRESS,
or `client` or `uncopied_client`. All but the provider call TARGET_ADDRESS."""

import os
import queue
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import grpc
import shop_pb2
from google.rpc.error_details_pb2 import ErrorInfo
from google.rpc.status_pb2 import Status
from grpc_status import rpc_status
from shop_pb2 import Item, Order
from shop_pb2_grpc import ShopServicer, ShopStub, add_ShopServicer_to_server

ROLE = os.environ["ROLE"]
IS_FAULTY = ROLE == "faulty"
MAX_QUANTITY = 9


def create_channel():
    options = [("grpc.enable_http_proxy", 0)]
    address = os.environ["TARGET_ADDRESS"]
    return grpc.insecure_channel(address, options, grpc.Compression.Gzip)


def exchange_in_turn(method, requests, metadata):
    """Sends each of `requests` only after the response to the one before."""
    pending = queue.SimpleQueue()
    responses = method(iter(pending.get, None), metadata=metadata)
    for request in requests:
        pending.put(request)
        yield next(responses)
    pending.put(None)
    yield from responses


class Provider(ShopServicer):
    def PlaceOrder(self, order, context):
        if any(item.quantity > MAX_QUANTITY for item in order.items):
            status = Status(code=9, message=f"{order.customer_name} is 100% over the limit")
            status.details.add().Pack(ErrorInfo(reason="LIMIT", metadata={"hawthorne": "Rosalind"}))
            context.abort_with_status(rpc_status.to_status(status))
        order.total_cents = 450 * sum(item.quantity for item in order.items)
        return order

    def ListItems(self, order, context):
        return self.QuoteItems(order.items, context)

    def AddItems(self, items, context):
        return Order(items=list(items))

    def QuoteItems(self, items, context):
        for item in items:
            yield Item(note=item.note, quantity=item.quantity, price_cents=450 * item.quantity)


@contextmanager
def forward_call(context):
    """Yields the metadata for the provider, and fails `context` with the provider's status."""
    try:
        yield [field for field in context.invocation_metadata() if field[0] == "baggage"]
    except grpc.RpcError as error:
        status = rpc_status.from_call(error) or Status(code=13, message=error.details())
        status.code = 3 if IS_FAULTY else status.code
        context.abort_with_status(rpc_status.to_status(status))


class Service(ShopServicer):
    def __init__(self):
        self.provider = ShopStub(create_channel())
        self.orders = {}

    def PlaceOrder(self, request, context):
        with forward_call(context) as metadata:
            order = self.provider.PlaceOrder(request, metadata=metadata, timeout=60)
        order.order_id, order.state = str(uuid.uuid4()), Order.STATE_PAID
        order.placed_at.GetCurrentTime()
        self.orders[order.order_id] = request
        order.total_cents += IS_FAULTY
        context.set_trailing_metadata(
            [("owner-bin", dict(context.invocation_metadata())["owner-bin"])]
        )
        return order

    def GetOrder(self, request, context):
        if request.order_id not in self.orders:
            context.abort(grpc.StatusCode.NOT_FOUND, "no such order")
        return self.orders[request.order_id]

    def ListItems(self, order, context):
        with forward_call(context) as metadata:
            for index, item in enumerate(self.provider.ListItems(order, metadata=metadata)):
                item.price_cents += index * IS_FAULTY
                yield item

    def AddItems(self, items, context):
        with forward_call(context) as metadata:
            return self.provider.AddItems(iter(list(items)), metadata=metadata)

    def QuoteItems(self, items, context):
        def convert_item(index, item):
            return Item(note=item.note, quantity=item.quantity + index * IS_FAULTY)

        with forward_call(context) as metadata:
            requests = (convert_item(index, item) for index, item in enumerate(items))
            yield from exchange_in_turn(self.provider.QuoteItems, requests, metadata)


def run_client():
    stub = ShopStub(create_channel())
    order = Order.FromString(Path(shop_pb2.__file__).with_name("order.bin").read_bytes())
    metadata = [("x-session", "grpcio"), ("owner-bin", b"\xfeCordelia")]
    placed = stub.PlaceOrder(order, metadata=metadata)
    assert placed.total_cents == 1350, placed
    assert stub.GetOrder(Order(order_id=placed.order_id), metadata=metadata) == order
    assert len(list(stub.ListItems(order, metadata=metadata))) == 2
    assert stub.AddItems(iter(order.items), metadata=metadata).items == order.items
    quotes = exchange_in_turn(stub.QuoteItems, order.items, metadata)
    assert [item.price_cents for item in quotes] == [450, 900]
    order.items[0].quantity = MAX_QUANTITY + 1
    error = stub.PlaceOrder.future(order, metadata=metadata).exception()
    assert error.code() == grpc.StatusCode.FAILED_PRECONDITION, error
    assert len(rpc_status.from_call(error).details) == 1


def run_uncopied_client():
    """Makes a malformed call, an oversized one, and one that stays open until stdin has a line."""

    def generate_items():
        yield from (Item(note=os.urandom(2048).hex(), quantity=1) for _ in range(64))

    def generate_endless_items():
        yield from generate_items()
        print("the stream is open", flush=True)
        input()
        yield Item(quantity=2)

    channel = create_channel()
    stub = ShopStub(channel)
    error = channel.unary_unary("/shop.v1.Shop/GetOrder").future(b"\x0a\x7fMorag").exception()
    assert error.code() == grpc.StatusCode.INTERNAL, error
    assert len(stub.AddItems(generate_items()).items) == 64
    *_, last_quote = exchange_in_turn(stub.QuoteItems, generate_endless_items(), [])
    assert last_quote.price_cents == 900
    print("the stream still works")


def run_server():
    server = grpc.server(ThreadPoolExecutor(16), compression=grpc.Compression.Gzip)
    add_ShopServicer_to_server(Provider() if ROLE == "provider" else Service(), server)
    server.add_insecure_port(os.environ["LISTEN_ADDRESS"])
    server.start()
    server.wait_for_termination()


if __name__ == "__main__":
    {"client": run_client, "uncopied_client": run_uncopied_client}.get(ROLE, run_server)()
