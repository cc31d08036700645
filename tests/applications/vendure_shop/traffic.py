"""Guests, customers with one or two devices, and an administrator who changes prices and stock."""

import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support import Client, Traffic

REGRESSIONS = {
    "wrong_stock_level": r"response body\.data\.product\.variants\[\]\.stockLevel",
    "truncated_transaction_id": r"rows payment\.transactionId",
    "charge_without_shipping": r"calls POST \S+/v1/charges body\.amount",
    "points_for_shipping": r"rows history_entry\.data\.note",
}
SCENARIOS = ["single", "guest", "returning", "single", "saved", "device", "guest", "single"]
MIN_REQUESTS_PER_CUSTOMER = 15
CONCURRENCY = 12
ADMIN_INTERVAL_SECONDS = 3
PRODUCT_COUNT = 54
# Nobody orders a variant with a higher ID, and 10 of each are in stock.
ORDERED_VARIANT_COUNT = 70
EMAIL_NAME = "maribel.okonkwo"

CART = (
    "fragment Cart on Order { id code state totalQuantity subTotalWithTax shippingWithTax"
    " totalWithTax lines { id quantity unitPriceWithTax linePriceWithTax"
    " productVariant { id name sku } } }"
)
ERROR = "... on ErrorResult { errorCode message }"
RESULT = f"{{ __typename ...Cart {ERROR} }} }} {CART}"
QUERIES = {
    "Products": "($skip: Int!) { products(options: { skip: $skip, take: 5, sort: { id: ASC } })"
    " { totalItems items { id name slug } } }",
    "Product": "($id: ID!) { product(id: $id)"
    " { id name slug variants { id sku priceWithTax stockLevel } } }",
    "Customer": " { activeCustomer { id firstName lastName emailAddress } }",
    "History": " { activeCustomer { orders(options: { sort: { createdAt: DESC }, take: 5 })"
    " { totalItems items { code state totalWithTax } } } }",
    "ActiveOrder": f" {{ activeOrder {{ ...Cart }} }} {CART}",
    "OrderByCode": f"($code: String!) {{ orderByCode(code: $code) {{ ...Cart }} }} {CART}",
}
MUTATIONS = {
    "Register": "($input: RegisterCustomerInput!) { registerCustomerAccount(input: $input)"
    f" {{ __typename {ERROR} }} }}",
    "Login": "($username: String!, $password: String!)"
    " { login(username: $username, password: $password)"
    f" {{ __typename ... on CurrentUser {{ id identifier }} {ERROR} }} }}",
    "AddItem": "($productVariantId: ID!, $quantity: Int!)"
    f" {{ addItemToOrder(productVariantId: $productVariantId, quantity: $quantity) {RESULT}",
    "AdjustLine": "($orderLineId: ID!, $quantity: Int!)"
    f" {{ adjustOrderLine(orderLineId: $orderLineId, quantity: $quantity) {RESULT}",
    "SetAddress": "($input: CreateAddressInput!)"
    f" {{ setOrderShippingAddress(input: $input) {RESULT}",
    "SetShipping": "($shippingMethodId: [ID!]!)"
    f" {{ setOrderShippingMethod(shippingMethodId: $shippingMethodId) {RESULT}",
    "Transition": f"($state: String!) {{ transitionOrderToState(state: $state) {RESULT}",
    "Pay": f"($input: PaymentInput!) {{ addPaymentToOrder(input: $input) {RESULT}",
    "UpdateVariant": "($input: [UpdateProductVariantInput!]!)"
    " { updateProductVariants(input: $input) { id price stockOnHand } }",
}


def execute_operation(client: Client, name: str, **variables: Any) -> Any:
    """Return the result of the operation `name`, which must succeed."""
    is_mutation = name in MUTATIONS
    query = f"mutation {name}{MUTATIONS[name]}" if is_mutation else f"query {name}{QUERIES[name]}"
    path = "/admin-api" if client.actor == "admin" else "/shop-api"
    body = {"operationName": name, "query": query, "variables": variables}
    document = client.send_request(name, "POST", path, has_effects=is_mutation, json=body).json()
    result = None if "errors" in document else next(iter(document["data"].values()))
    if not result or "errorCode" in result:
        raise RuntimeError(f"{name} failed: {document}")
    return result


class Customer:
    """Has an account. In the scenario `saved`, its session predates the snapshot."""

    def __init__(self, index: int, seed: int) -> None:
        self.index, self.scenario = index, SCENARIOS[index % len(SCENARIOS)]
        self.random = random.Random(f"{seed}/{index}")
        self.email, self.password = f"{EMAIL_NAME}{index}@mail.test", f"correct-horse-{index}"

    def register(self, traffic: Traffic) -> None:
        self.client = Client(traffic, self.scenario)
        account = {"emailAddress": self.email, "password": self.password}
        name = {"firstName": "Maribel", "lastName": "Okonkwo"}
        execute_operation(self.client, "Register", input=account | name)
        if self.scenario == "saved":
            self.log_in()

    def log_in(self) -> None:
        execute_operation(self.client, "Login", username=self.email, password=self.password)
        execute_operation(self.client, "Customer")

    def browse_catalog(self) -> None:
        execute_operation(self.client, "Products", skip=self.random.randrange(0, 50, 5))
        for product_id in self.random.sample(range(1, PRODUCT_COUNT + 1), 2):
            product = execute_operation(self.client, "Product", id=str(product_id))
            if any(int(variant["id"]) > ORDERED_VARIANT_COUNT for variant in product["variants"]):
                self.client.expect_regression("wrong_stock_level")

    def fill_cart(self, max_line_count: int) -> None:
        for _ in range(self.random.randint(1, max_line_count)):
            # A few variants are in most carts.
            variant_id = str(1 + int(ORDERED_VARIANT_COUNT * self.random.random() ** 3))
            quantity = self.random.randint(1, 2)
            order = execute_operation(
                self.client, "AddItem", productVariantId=variant_id, quantity=quantity
            )
        if self.random.random() < 0.4:
            line_id = order["lines"][0]["id"]
            execute_operation(self.client, "AdjustLine", orderLineId=line_id, quantity=3)

    def check_out(self) -> None:
        execute_operation(self.client, "ActiveOrder")
        address = {
            "fullName": "Maribel Okonkwo",
            "streetLine1": f"{self.index + 1} Larkspur Terrace",
            "city": "Leeds",
            "postalCode": "LS1 4AB",
            "countryCode": "GB",
        }
        execute_operation(self.client, "SetAddress", input=address)
        execute_operation(self.client, "SetShipping", shippingMethodId=[self.random.choice("12")])
        execute_operation(self.client, "Transition", state="ArrangingPayment")
        order = execute_operation(self.client, "Pay", input={"method": "card", "metadata": {}})
        regressions = {1: "truncated_transaction_id", 2: "points_for_shipping", 3: None}
        if regression := regressions.get(len(order["lines"]), "charge_without_shipping"):
            self.client.expect_regression(regression)
        execute_operation(self.client, "OrderByCode", code=order["code"])

    def run_scenario(self, traffic: Traffic) -> None:
        self.client.traffic = traffic
        self.browse_catalog()
        if self.scenario not in ("guest", "saved"):
            self.log_in()
        self.fill_cart(5)
        if self.scenario == "device":
            self.client = Client(traffic, "second device")
            self.fill_cart(1)
        if self.scenario in ("guest", "device"):
            self.log_in()
        self.check_out()
        if self.scenario == "returning":
            self.client = Client(traffic, "second visit")
            self.log_in()
            execute_operation(self.client, "History")
            self.fill_cart(5)
            self.check_out()


def register_customers(
    url: str, request_count: int, seed: int, first_index: int = 0
) -> list[Customer]:
    """Create enough customers for at least `request_count` requests."""
    customer_count = math.ceil(request_count / MIN_REQUESTS_PER_CUSTOMER)
    customers, traffic = (
        [Customer(first_index + index, seed) for index in range(customer_count)],
        Traffic([url], 0),
    )
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda customer: customer.register(traffic), customers))
    return customers


def run_administrator(traffic: Traffic, seed: int, stop_event: threading.Event) -> None:
    client, generator = Client(traffic, "admin"), random.Random(seed)
    execute_operation(client, "Login", username="superadmin", password="superadmin")
    while not stop_event.wait(ADMIN_INTERVAL_SECONDS):
        variant = {
            "id": str(generator.randint(1, ORDERED_VARIANT_COUNT)),
            "price": generator.randint(500, 90_000),
            "stockOnHand": generator.randint(50_000, 90_000),
        }
        execute_operation(client, "UpdateVariant", input=[variant])


def send_traffic(traffic: Traffic, customers: list[Customer], seed: int) -> None:
    stop_event = threading.Event()
    with ThreadPoolExecutor(CONCURRENCY + 1) as executor:
        administrator = executor.submit(run_administrator, traffic, seed, stop_event)
        try:
            list(executor.map(lambda customer: customer.run_scenario(traffic), customers))
        finally:
            stop_event.set()
        administrator.result()
