CREATE TABLE products (id int PRIMARY KEY, category text NOT NULL, price_cents int NOT NULL);
CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    customer text NOT NULL,
    email text NOT NULL,
    total_cents int NOT NULL,
    status text NOT NULL,
    placed_at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE outbox (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders);

INSERT INTO products
SELECT id, (ARRAY['bakery', 'drinks', 'fruit', 'snacks'])[id % 4 + 1], 95 + 35 * id
FROM generate_series(1, 40) id;
