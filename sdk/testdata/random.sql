-- Each library's tests run random scripts of these statements, on the database itself and inside a transaction.
-- The first resets the database, the second shows what is in it, and the rest are drawn. $1 is a small number.
-- The pool has search_path=north, TimeZone=Asia/Tokyo and app.zone=east, and the agent has none of those.
-- Only one script in four draws those that the agent refuses, since a script ends at its first difference.
DROP SCHEMA IF EXISTS north, south CASCADE; CREATE SCHEMA north; CREATE SCHEMA south; CREATE TABLE north.items (id int PRIMARY KEY, n int CHECK (n < 40), note text); CREATE TABLE south.items (LIKE north.items INCLUDING ALL); CREATE TABLE north.log (id serial, note text); INSERT INTO north.items VALUES (1, 1), (2, 2)
SELECT concat((SELECT json_agg(t ORDER BY id) FROM north.items t), (SELECT json_agg(t ORDER BY id) FROM south.items t), (SELECT json_agg(t ORDER BY id) FROM north.log t))
BEGIN
BEGIN
BEGIN
BEGIN READ ONLY
SET TRANSACTION READ ONLY
START TRANSACTION ISOLATION LEVEL READ COMMITTED
COMMIT
COMMIT
/* done */ END;
ROLLBACK
ROLLBACK
SAVEPOINT a
SAVEPOINT a
SAVEPOINT b
ROLLBACK TO a
ROLLBACK TO SAVEPOINT a
ROLLBACK TO b
RELEASE a
INSERT INTO items (id, n) VALUES ($1, 1)
INSERT INTO items (id, n) VALUES ($1, 2) ON CONFLICT (id) DO UPDATE SET n = items.n + 1 RETURNING *
INSERT INTO items (id, n) VALUES (8, 8); INSERT INTO items (id, n) VALUES (2, 8)
UPDATE items SET n = n * 3 WHERE id = $1 RETURNING n
UPDATE items SET n = n + $1
UPDATE items SET note = 'é\''' || '2030-01-02 03:04+00'::timestamptz WHERE id = $1
DELETE FROM items WHERE id = $1
TRUNCATE items
INSERT INTO north.log (note) VALUES (current_setting('app.zone') || ' ' || current_setting('search_path')) RETURNING *
SELECT currval('north.log_id_seq')
SELECT * FROM items WHERE id <= $1 ORDER BY id
SELECT * FROM items WHERE id <= $1 ORDER BY id FOR UPDATE
SELECT sum(n) / ($1 - 1) FROM items
SELECT '2030-01-02'::date, '2030-01-02 03:04+00'::timestamptz, '1 day -2 hours'::interval
SELECT 'é', length('é'), '\x01ff'::bytea, 0.1::float8 / 3
SELECT nothing FROM nowhere
DO 'BEGIN UPDATE items SET n = n + 20; EXCEPTION WHEN check_violation THEN DELETE FROM items; END'
DECLARE rest CURSOR FOR SELECT id FROM north.items ORDER BY id
FETCH rest
LOCK items
SET LOCAL search_path = south
SET LOCAL search_path = south; INSERT INTO items (id, n) VALUES (7, 7)
SET LOCAL search_path TO DEFAULT -- refused
SET LOCAL TIME ZONE 'America/Lima'
SET LOCAL TIME ZONE LOCAL -- refused
SET LOCAL DateStyle = 'SQL, DMY'
SET LOCAL IntervalStyle = sql_standard
SET LOCAL client_encoding = LATIN1 -- refused
SET LOCAL bytea_output = escape
SELECT set_config('app.zone', 'west', true)
SELECT set_config('app.zone', NULL, true) -- refused
RESET search_path -- refused
RESET ALL -- refused
SET search_path = south -- refused
ALTER TABLE items ALTER n TYPE bigint
ALTER TABLE items ALTER n TYPE real
ALTER TABLE items ADD extra int DEFAULT 5
ALTER TABLE items DROP note
CREATE UNIQUE INDEX ON items (n)
