CREATE TABLE customers (
    id bigint PRIMARY KEY,
    name text NOT NULL,
    phone text NOT NULL,
    credit_cents bigint NOT NULL
);

CREATE TABLE restaurants (
    id bigint PRIMARY KEY,
    delivery_fee_cents bigint NOT NULL,
    order_count bigint NOT NULL
);

CREATE TABLE menu_items (
    id bigint PRIMARY KEY,
    restaurant_id bigint NOT NULL REFERENCES restaurants,
    price_cents bigint NOT NULL,
    stock bigint NOT NULL
);
CREATE INDEX ON menu_items (restaurant_id);

CREATE TABLE orders (
    id text PRIMARY KEY,
    customer_id bigint NOT NULL REFERENCES customers,
    restaurant_id bigint NOT NULL REFERENCES restaurants,
    menu_item_id bigint NOT NULL REFERENCES menu_items,
    quantity bigint NOT NULL,
    ticket bigint NOT NULL,
    total_cents bigint NOT NULL,
    dropoff text NOT NULL,
    charge_id text NOT NULL,
    status text NOT NULL DEFAULT 'placed',
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON orders (restaurant_id) WHERE status = 'placed';

CREATE TABLE ledger_entries (
    id bigserial PRIMARY KEY,
    order_id text NOT NULL REFERENCES orders,
    amount_cents bigint NOT NULL,
    commission_cents bigint NOT NULL
);
