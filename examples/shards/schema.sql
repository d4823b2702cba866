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

-- The store cannot tell whose a row is, so this does. It refuses to write a row of another shard's, and makes a move
-- wait for a write from outside any transaction. The record's second byte is 3 or 4 until the slot's copy begins.
CREATE FUNCTION check_slot() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
DECLARE
	name   bytea;
	record bytea;
BEGIN
	IF current_setting('billing.copying', true) = 'on' THEN
		RETURN NULL;
	END IF;
	FOR name IN SELECT DISTINCT 'keelwright: the record of slot'::bytea || int2send(slot_of(c)::int2)
			FROM unnest(ARRAY[OLD.customer, NEW.customer]) AS c WHERE c IS NOT NULL LOOP
		SELECT value INTO record FROM keelwright_claim WHERE k = name FOR KEY SHARE;
		-- There is no record before the split, and none is found if a move has replaced it during the wait.
		IF get_byte(record, 1) NOT IN (3, 4) OR NOT FOUND AND EXISTS (SELECT FROM keelwright_claim WHERE k = name) THEN
			RAISE 'this customer is moving, or belongs to another shard';
		END IF;
	END LOOP;
	RETURN NULL;
END
$$;
CREATE TRIGGER check_slot AFTER INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION check_slot();
CREATE TRIGGER check_slot AFTER INSERT OR UPDATE OR DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION check_slot();

-- Rows are copied in the order of their keys, so an account arrives before its invoices.
CREATE FUNCTION keelwright_read_slots(first int, last int) RETURNS TABLE (key text, data jsonb) LANGUAGE sql STABLE AS $$
	SELECT 'account ' || customer, to_jsonb(a) FROM accounts a WHERE slot_of(customer) BETWEEN first AND last
	UNION ALL
	SELECT 'invoice ' || id, to_jsonb(i) FROM invoices i WHERE slot_of(customer) BETWEEN first AND last
$$;

CREATE FUNCTION keelwright_write_row(key text, data jsonb) RETURNS void LANGUAGE sql AS $$
	SELECT set_config('billing.copying', 'on', true);
	INSERT INTO accounts SELECT * FROM jsonb_populate_record(NULL::accounts, data) WHERE key LIKE 'account %';
	INSERT INTO invoices SELECT * FROM jsonb_populate_record(NULL::invoices, data) WHERE key LIKE 'invoice %'
$$;

CREATE FUNCTION keelwright_delete_slots(first int, last int) RETURNS void LANGUAGE sql AS $$
	SELECT set_config('billing.copying', 'on', true);
	DELETE FROM invoices WHERE slot_of(customer) BETWEEN first AND last;
	DELETE FROM accounts WHERE slot_of(customer) BETWEEN first AND last
$$;
