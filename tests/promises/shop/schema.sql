CREATE TABLE customers (id integer PRIMARY KEY, full_name text NOT NULL, email text NOT NULL);
CREATE TABLE menu (id integer PRIMARY KEY, title text NOT NULL, price_cents integer NOT NULL);
CREATE TABLE carts (id serial PRIMARY KEY, customer_id integer NOT NULL REFERENCES customers);
CREATE TABLE items (
    id serial PRIMARY KEY, cart_id integer NOT NULL REFERENCES carts, menu_id integer NOT NULL,
    quantity integer NOT NULL, tax_cents integer NOT NULL, note text NOT NULL,
    request_id text NOT NULL);
CREATE TABLE orders (
    id serial PRIMARY KEY, cart_id integer NOT NULL REFERENCES carts, total_cents integer NOT NULL,
    charge_id text NOT NULL, phone text NOT NULL, delivery jsonb NOT NULL);
-- One row for each request that writes. It has no unique key, so a repeated write is visible.
CREATE TABLE history (id serial PRIMARY KEY, session_key text NOT NULL, request_id text NOT NULL);
CREATE INDEX ON items (cart_id);
CREATE INDEX ON items (request_id);
CREATE INDEX ON history (session_key);

INSERT INTO customers
SELECT n, 'Zqplanted' || n || ' Zqplantedson', 'zqplanted' || n || '@mail.test'
FROM generate_series(1, 2000) n;
INSERT INTO menu SELECT n, 'zqvisible dish', 100 + n * 37 % 900 FROM generate_series(1, 200) n;

CREATE ROLE shop LOGIN;
GRANT ALL ON ALL TABLES IN SCHEMA public TO shop;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO shop;
CREATE ROLE reader LOGIN REPLICATION BYPASSRLS IN ROLE pg_read_all_data;
