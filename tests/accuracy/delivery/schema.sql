CREATE TABLE restaurants (
    id integer PRIMARY KEY,
    name text NOT NULL,
    cuisine text NOT NULL,
    terminal text NOT NULL,
    last_ticket integer NOT NULL DEFAULT 0
);
CREATE TABLE menu_items (
    id integer PRIMARY KEY,
    restaurant_id integer NOT NULL REFERENCES restaurants,
    title text NOT NULL,
    allergens text[] NOT NULL,
    price_cents integer NOT NULL,
    stock integer NOT NULL CHECK (stock >= 0)
);
CREATE INDEX ON menu_items (restaurant_id);
CREATE TABLE users (
    id integer PRIMARY KEY,
    role text NOT NULL,
    name text NOT NULL,
    email text NOT NULL UNIQUE,
    phone text NOT NULL,
    password_hash text NOT NULL,
    restaurant_id integer REFERENCES restaurants,
    vehicle text,
    credit_cents integer NOT NULL DEFAULT 0,
    loyalty_points integer NOT NULL DEFAULT 0
);
CREATE TABLE addresses (
    id serial PRIMARY KEY,
    user_id integer NOT NULL REFERENCES users,
    street text NOT NULL
);
CREATE INDEX ON addresses (user_id);
CREATE TABLE sessions (
    id bigserial PRIMARY KEY,
    token text UNIQUE,
    user_id integer REFERENCES users,
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE carts (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    session_id bigint NOT NULL REFERENCES sessions,
    restaurant_id integer NOT NULL REFERENCES restaurants
);
CREATE TABLE cart_lines (
    id bigserial PRIMARY KEY,
    cart_id uuid NOT NULL REFERENCES carts,
    menu_item_id integer NOT NULL REFERENCES menu_items,
    quantity integer NOT NULL,
    note text
);
CREATE INDEX ON cart_lines (cart_id);
CREATE TABLE orders (
    id uuid PRIMARY KEY,
    idempotency_key text NOT NULL UNIQUE,
    reference text NOT NULL,
    handover_pin text NOT NULL,
    ticket integer NOT NULL,
    session_id bigint NOT NULL REFERENCES sessions,
    customer_id integer NOT NULL REFERENCES users,
    restaurant_id integer NOT NULL REFERENCES restaurants,
    courier_id integer REFERENCES users,
    status text NOT NULL,
    street text NOT NULL,
    dropoff text NOT NULL,
    item_count integer NOT NULL,
    total_cents integer NOT NULL,
    tip_cents integer NOT NULL DEFAULT 0,
    payment_id text,
    placed_at timestamptz NOT NULL DEFAULT now(),
    updated_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON orders (customer_id, placed_at);
CREATE INDEX ON orders (status, restaurant_id) WHERE status IN ('paid', 'accepted', 'ready');
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated_at = now();
    RETURN NEW;
END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE TABLE shares (
    id serial PRIMARY KEY,
    token text NOT NULL,
    order_id uuid NOT NULL REFERENCES orders
);
CREATE INDEX ON shares (token);
CREATE TABLE complaints (
    id serial PRIMARY KEY,
    order_id uuid NOT NULL REFERENCES orders,
    customer_id integer NOT NULL REFERENCES users,
    status text NOT NULL DEFAULT 'open'
);
CREATE INDEX ON complaints (id) WHERE status = 'open';
CREATE TABLE messages (
    id bigserial PRIMARY KEY,
    complaint_id integer NOT NULL REFERENCES complaints,
    author text NOT NULL,
    content text NOT NULL
);
CREATE INDEX ON messages (complaint_id);
CREATE TABLE ledger_entries (
    id serial PRIMARY KEY,
    entry_key text NOT NULL,
    order_id uuid NOT NULL REFERENCES orders,
    kind text NOT NULL,
    amount_cents integer NOT NULL
);
CREATE TABLE loyalty_entries (
    id serial PRIMARY KEY,
    voucher_number bigint NOT NULL,
    user_id integer NOT NULL REFERENCES users,
    points integer NOT NULL
);
CREATE TABLE webhook_events (
    id text PRIMARY KEY,
    received_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE outbox (
    id bigserial PRIMARY KEY,
    topic text NOT NULL,
    payload jsonb NOT NULL,
    attempt_count integer NOT NULL DEFAULT 0,
    published_at timestamptz
);
CREATE INDEX ON outbox (id) WHERE published_at IS NULL;
