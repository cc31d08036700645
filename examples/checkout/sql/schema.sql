CREATE TABLE customers (
    id bigint PRIMARY KEY,
    name text NOT NULL,
    email text NOT NULL UNIQUE CHECK (email LIKE '%_@_%'),
    phone text NOT NULL UNIQUE CHECK (phone ~ '^\+[0-9]{8,15}$'),
    address text NOT NULL
);

CREATE TABLE restaurants (
    id bigint PRIMARY KEY,
    name text NOT NULL,
    delivery_fee_cents bigint NOT NULL CHECK (delivery_fee_cents > 0)
);

CREATE TABLE menu_items (
    id bigint PRIMARY KEY,
    restaurant_id bigint NOT NULL REFERENCES restaurants,
    name text NOT NULL,
    price_cents bigint NOT NULL CHECK (price_cents > 0)
);
CREATE INDEX ON menu_items (restaurant_id);

CREATE TABLE carts (
    id bigserial PRIMARY KEY,
    customer_id bigint NOT NULL REFERENCES customers,
    restaurant_id bigint NOT NULL REFERENCES restaurants,
    status text NOT NULL DEFAULT 'open' CHECK (status IN ('open', 'ordered'))
);

CREATE TABLE cart_items (
    cart_id bigint NOT NULL REFERENCES carts,
    menu_item_id bigint NOT NULL REFERENCES menu_items,
    quantity bigint NOT NULL CHECK (quantity BETWEEN 1 AND 99),
    note text NOT NULL,
    PRIMARY KEY (cart_id, menu_item_id)
);

CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    cart_id bigint NOT NULL UNIQUE REFERENCES carts,
    customer_id bigint NOT NULL REFERENCES customers,
    subtotal_cents bigint NOT NULL CHECK (subtotal_cents > 0),
    tip_cents bigint NOT NULL CHECK (tip_cents >= 0),
    total_cents bigint NOT NULL CHECK (total_cents >= subtotal_cents),
    delivery_address text NOT NULL,
    status text NOT NULL CHECK (status IN ('pending', 'paid', 'declined')),
    charge_id text UNIQUE,
    created_at timestamptz NOT NULL DEFAULT now()
);
ALTER SEQUENCE orders_id_seq RESTART WITH 1001;
