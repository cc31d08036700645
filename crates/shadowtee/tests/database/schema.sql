-- A schema with the features that real ones have. "Zebediah" and "Quixote" are personal values.
CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION pg_trgm;
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION btree_gist;
CREATE EXTENSION postgres_fdw;
CREATE ROLE auditors;
GRANT auditors TO app;
ALTER ROLE app SET search_path = "Billing Dept", public;
ALTER ROLE app SET app.signing_secret = 'Quixote';
ALTER DATABASE shop SET timezone = 'Asia/Tokyo';
ALTER DATABASE shop SET datestyle = 'German, DMY';

CREATE SERVER warehouse FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host 'Quixote.test');
CREATE USER MAPPING FOR app SERVER warehouse OPTIONS (user 'app', password 'Quixote');
CREATE FOREIGN TABLE stock (sku text) SERVER warehouse;
CREATE VIEW stock_view AS SELECT * FROM stock;
CREATE PUBLICATION everything;
CREATE SUBSCRIPTION upstream CONNECTION 'host=upstream.test password=Quixote'
    PUBLICATION everything WITH (connect = false, slot_name = NONE);

SET ROLE app;
CREATE SCHEMA "Billing Dept";
CREATE TYPE status AS ENUM ('new', 'paid', 'it''s "odd"');
CREATE DOMAIN email AS citext CHECK (VALUE LIKE '%@%');
CREATE DOMAIN names AS varchar(12)[];
CREATE TYPE address AS (street text, unit int, tags text[]);

CREATE TABLE customers (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    removed_column int,
    name text NOT NULL,
    upper_name text GENERATED ALWAYS AS (upper(name)) STORED,
    email email UNIQUE,
    aliases names,
    home address,
    previous_homes address[],
    profile jsonb,
    attributes hstore,
    photo bytea,
    stay int4range,
    visits int4multirange,
    favorite_order_id bigint
);
ALTER TABLE customers DROP COLUMN removed_column;
COMMENT ON TABLE customers IS 'Ask Zebediah';
CREATE INDEX ON customers USING gin (name gin_trgm_ops);

CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    customer_id int NOT NULL REFERENCES customers,
    token uuid NOT NULL DEFAULT uuid_generate_v4(),
    status status NOT NULL DEFAULT 'new',
    total numeric(8, 2) CHECK (total >= 0),
    note text,
    matrix text[],
    boxes box[],
    placed_at timestamptz,
    duration interval,
    ratio float8,
    is_gift bool
);
ALTER TABLE customers ADD FOREIGN KEY (favorite_order_id) REFERENCES orders;

CREATE TABLE "Billing Dept"."Line ""Items""" (day date, "E-mail" text, amount int)
    PARTITION BY RANGE (day);
CREATE TABLE "Billing Dept".items_2026 PARTITION OF "Billing Dept"."Line ""Items"""
    FOR VALUES FROM ('2026-01-01') TO ('2027-01-01') PARTITION BY HASH ("E-mail");
CREATE TABLE items_even PARTITION OF "Billing Dept".items_2026 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE items_odd PARTITION OF "Billing Dept".items_2026 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE items_2027 (amount int, "E-mail" text, day date);
ALTER TABLE "Billing Dept"."Line ""Items""" ATTACH PARTITION items_2027 DEFAULT;

CREATE TABLE events (kind text);
CREATE TABLE login_events (who text) INHERITS (events);
CREATE TABLE no_columns ();
CREATE UNLOGGED TABLE cache (key text PRIMARY KEY);
CREATE TABLE bookings (room int, period int4range, EXCLUDE USING gist (room WITH =, period WITH &&));
CREATE TABLE secured (owner text);
ALTER TABLE secured ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON secured USING (owner = current_user) WITH CHECK (true);

CREATE FUNCTION log_order() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO events VALUES ('order'); RETURN NEW; END $$;
CREATE TRIGGER log_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log_order();

INSERT INTO customers (name, email, aliases, home, previous_homes, profile, attributes, photo, stay, visits)
VALUES (E'Zebediah\t"Q" \\ Quixote\n', 'Zebediah@example.test', '{Zebediah,NULL,"NULL","Quixote, Z",""}',
        ('1 "Quixote" Way, (rear)', 7, '{Zebediah,"a\\b"}'), ARRAY[('Quixote Road', NULL, NULL)::address, NULL],
        '{"friends": [{"name": "Zebediah"}], "tier": "gold"}', 'nickname => Zebediah',
        'Zebediah', '[100,900)', '{[100,200),[300,)}'),
       ('Ünal 李', NULL, '{}', (NULL, NULL, NULL), NULL, 'null', '', '', 'empty', '{}');
INSERT INTO orders (customer_id, status, total, note, matrix, boxes, placed_at, duration, ratio, is_gift)
VALUES (1, 'it''s "odd"', 12.5, E'\\N\t\\.\r\n\b\f\x0b\\', '[0:1][2:3]={{a,"b}"},{NULL,"\\\""}}',
        '{(1,1),(0,0);(3,3),(2,2)}', '2026-03-04 05:06:07.089+02', '-1 day 2 hours', 0.1 + 0.2::float8, true),
       (2, 'paid', NULL, '', '{}', NULL, 'infinity', NULL, 'NaN', NULL),
       (2, 'new', 0, (SELECT string_agg(repeat(chr(97 + n % 26), n % 7) || 'é', ' ') FROM generate_series(1, 50000) n),
        NULL, NULL, NULL, NULL, NULL, false);
UPDATE customers SET favorite_order_id = id;
INSERT INTO "Billing Dept"."Line ""Items"""
SELECT date '2026-12-01' + n, 'Zebediah' || n || '@example.test', n FROM generate_series(1, 60) n;
INSERT INTO login_events VALUES ('login', 'Zebediah');
INSERT INTO no_columns SELECT FROM generate_series(1, 3);
INSERT INTO cache VALUES ('a');
INSERT INTO bookings VALUES (1, '[1,5)');
INSERT INTO secured VALUES ('app'), ('other');

CREATE VIEW customer_names AS SELECT name FROM customers;
CREATE MATERIALIZED VIEW a_outer AS SELECT 1 AS placeholder;
CREATE MATERIALIZED VIEW z_inner AS SELECT name FROM customer_names;
CREATE VIEW between_views AS SELECT * FROM z_inner;
DROP MATERIALIZED VIEW a_outer;
CREATE MATERIALIZED VIEW a_outer AS SELECT * FROM between_views;
CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 AS one WITH NO DATA;
