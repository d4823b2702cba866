CREATE TABLE sailings (name text PRIMARY KEY, capacity bigint NOT NULL, sold bigint NOT NULL DEFAULT 0);
CREATE TABLE slots (id bigserial PRIMARY KEY, booking text NOT NULL, sailing text NOT NULL, price bigint NOT NULL);
CREATE INDEX ON slots (booking)
