-- The tables are made once. One that has gone must not come back empty, since a commit could then be applied twice.
-- Vacuum must not shorten them, which takes a lock that would stop the batches.

-- A row of up to 7,000 bytes stays in its page. With the highest setting, the server refuses some rows as too big.

-- The log has a row for each batch that changed a part or a floor. Batches are numbered without gaps.
CREATE TABLE keelwright_log (
	batch bigint PRIMARY KEY,
	token bigint NOT NULL, -- random, so that a replica can tell if the log has been restored and has gone another way
	horizon bigint NOT NULL, -- every part that is still held is in keelwright_reserved under this batch or a later one
	forgets boolean NOT NULL, -- the batch raised a floor
	epochs bytea[] NOT NULL, -- for each series, the highest epoch of the parts below
	committed bytea[] NOT NULL,
	vetoed bytea[] NOT NULL
) WITH (vacuum_truncate = false, toast_tuple_target = 7000);
INSERT INTO keelwright_log VALUES (1, 0, 1, true, '{}', '{}', '{}');

-- A row has the parts that a batch reserved together. A later row may repeat a part, and then takes precedence.
CREATE TABLE keelwright_reserved (batch bigint NOT NULL, parts bytea[] NOT NULL, details bytea[] NOT NULL, effects jsonb[] NOT NULL)
WITH (vacuum_truncate = false, toast_tuple_target = 7000);
CREATE INDEX ON keelwright_reserved (batch);

-- The rows are too short-lived to be worth compressing.
ALTER TABLE keelwright_log ALTER committed SET STORAGE EXTERNAL, ALTER vetoed SET STORAGE EXTERNAL;
ALTER TABLE keelwright_reserved ALTER parts SET STORAGE EXTERNAL, ALTER details SET STORAGE EXTERNAL, ALTER effects SET STORAGE EXTERNAL;

CREATE VIEW keelwright_held AS
WITH head AS (SELECT horizon FROM keelwright_log ORDER BY batch DESC LIMIT 1)
SELECT part, effects FROM (
	SELECT DISTINCT ON (part) part, effects FROM (
		SELECT batch, unnest(parts) AS part, unnest(effects) AS effects FROM keelwright_reserved WHERE batch >= (SELECT horizon FROM head)
		UNION ALL
		SELECT batch, unnest(committed || vetoed), NULL FROM keelwright_log WHERE batch >= (SELECT horizon FROM head)
	) AS entries ORDER BY part, batch DESC
) AS latest WHERE effects IS NOT NULL;

CREATE VIEW keelwright_fence AS
SELECT unnest(committed) AS part, false AS vetoed FROM keelwright_log UNION ALL SELECT unnest(vetoed), true FROM keelwright_log;

CREATE TABLE keelwright_floor (series bytea PRIMARY KEY, below bytea NOT NULL) WITH (vacuum_truncate = false);
CREATE TABLE keelwright_locks (key bigint PRIMARY KEY, part bytea NOT NULL, since timestamptz) WITH (vacuum_truncate = false);
CREATE INDEX ON keelwright_locks (part);
CREATE TABLE keelwright_claim (k bytea PRIMARY KEY, value bytea NOT NULL, stamp bigint) WITH (vacuum_truncate = false);
CREATE INDEX ON keelwright_claim (stamp);
CREATE TABLE keelwright_clock (micros) AS SELECT 0::bigint;

-- A publication would forbid updates and deletes in a table with no key.
ALTER TABLE keelwright_reserved REPLICA IDENTITY FULL;
ALTER TABLE keelwright_clock REPLICA IDENTITY FULL;
