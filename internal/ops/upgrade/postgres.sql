-- Formats 1 to 3 of package postgres become format 4. The tables are kept, and with them their grants.

-- A part that a running replica has prepared since the count would keep this lock for good.
SET LOCAL lock_timeout = '10s';
TRUNCATE keelwright_fence, keelwright_floor;

-- Format 2 added these.
ALTER TABLE keelwright_fence ADD IF NOT EXISTS vetoed boolean NOT NULL DEFAULT false;
CREATE TABLE IF NOT EXISTS keelwright_register (part bytea PRIMARY KEY, roster bytea,
	promised text COLLATE "C" NOT NULL DEFAULT '', accepted text COLLATE "C" NOT NULL DEFAULT '');
TRUNCATE keelwright_register;
CREATE OR REPLACE FUNCTION keelwright_guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	IF current_setting('keelwright.stage') = 'handler' THEN
		RAISE invalid_transaction_termination USING MESSAGE =
			'a Keelwright handler must not COMMIT, PREPARE TRANSACTION or SET CONSTRAINTS ALL IMMEDIATE';
	END IF;
	RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS keelwright_guard ON keelwright_fence;
CREATE CONSTRAINT TRIGGER keelwright_guard AFTER INSERT ON keelwright_fence INITIALLY DEFERRED FOR EACH ROW
	WHEN (current_setting('keelwright.stage', true) = 'handler') EXECUTE FUNCTION keelwright_guard();
ALTER TABLE keelwright_fence ENABLE ALWAYS TRIGGER keelwright_guard;

-- Format 3 added these.
CREATE TABLE IF NOT EXISTS keelwright_claim (k bytea PRIMARY KEY, value bytea NOT NULL, stamp bigint);
CREATE INDEX IF NOT EXISTS keelwright_claim_stamp ON keelwright_claim (stamp);
CREATE TABLE IF NOT EXISTS keelwright_clock (micros) AS SELECT 0::bigint;

-- A replica that was left running leaves the stamp to this default, and so can save no record in the earlier form.
ALTER TABLE keelwright_claim ALTER stamp SET DEFAULT 'the store has been upgraded, and this replica has not'::text::bigint;

ALTER TABLE keelwright_format REPLICA IDENTITY FULL; -- or a publication would forbid this
UPDATE keelwright_format SET version = 4;
