-- A billing service whose callers choose a shard by customer. Every shard has all of this, in the store's schema.
-- docs/guides/shards.md explains it.

-- This is keelwright.Slot.
CREATE FUNCTION slot_of(key text) RETURNS int LANGUAGE sql IMMUTABLE AS $$
	SELECT (get_byte(hash, 0) << 2 | (get_byte(hash, 1) >> 6)) + 1 FROM sha256(convert_to(key, 'UTF8')) AS hash
$$;

CREATE TABLE accounts (customer text PRIMARY KEY, owed bigint NOT NULL);
CREATE INDEX ON accounts (slot_of(customer));

-- A sequence would give two shards' invoices the same number, and they may meet.
CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer text NOT NULL REFERENCES accounts, amount bigint NOT NULL);
CREATE INDEX ON invoices (customer);
CREATE INDEX ON invoices (slot_of(customer));

-- These declare the sharded tables. The store then refuses a write to another shard's row, and compares each copy with its original.
CREATE FUNCTION keelwright_slot(accounts) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT slot_of($1.customer)';
CREATE FUNCTION keelwright_slot(invoices) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT slot_of($1.customer)';

-- Every other table must be named here, and stays where it is. 'reports.*' would stand for a whole schema.
CREATE FUNCTION keelwright_local_tables() RETURNS text[] LANGUAGE sql AS $$ SELECT ARRAY['schema_migrations'] $$;

-- Rows are copied in the order of their keys, so an account arrives before its invoices.
-- Each goes as its own text, since JSON would change some values. That needs the same order of columns in every shard.
CREATE FUNCTION keelwright_read_slots(first int, last int) RETURNS TABLE (key text, data jsonb) LANGUAGE sql STABLE AS $$
	SELECT 'account ' || customer, to_jsonb((a.*)::text) FROM accounts a WHERE slot_of(customer) BETWEEN first AND last
	UNION ALL
	SELECT 'invoice ' || id, to_jsonb((i.*)::text) FROM invoices i WHERE slot_of(customer) BETWEEN first AND last
$$;

CREATE FUNCTION keelwright_write_row(key text, data jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
	IF key LIKE 'account %' THEN
		INSERT INTO accounts SELECT * FROM CAST(data #>> '{}' AS accounts);
	ELSE
		INSERT INTO invoices SELECT * FROM CAST(data #>> '{}' AS invoices);
	END IF;
END
$$;

CREATE FUNCTION keelwright_delete_slots(first int, last int) RETURNS void LANGUAGE sql AS $$
	DELETE FROM invoices WHERE slot_of(customer) BETWEEN first AND last;
	DELETE FROM accounts WHERE slot_of(customer) BETWEEN first AND last
$$;
