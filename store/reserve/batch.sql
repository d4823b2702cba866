{{/*
The routines that run a batch. This is a Go template, filled in by program.go. The statements for each kind
of declaration are in effects.sql.

Why it is safe:

 1. A batch is one transaction, which locks its services' shards before it reads anything. So the batches for a
    service run one at a time, whichever replica sends them, and each sees all that the others did.
 2. Reserving a part makes its changes, adds it to keelwright_held and adds it to keelwright_fence, all or
    none. A part in the fence or below the floor is never reserved, so no part is reserved twice.
 3. Confirming or cancelling deletes the row of keelwright_held, and works from what that row said. So exactly
    one of them happens, once. Cancelling also marks the fence row as vetoed, so a fence row that is neither held
    nor vetoed records a commit.
 4. Only fence rows that are below a committed floor are pruned, and a batch reads the floor after it has added to
    the fence, in a statement of its own. So if it could add a part only because the row was pruned, it sees the floor.
 5. The commit waits for the disk and for a synchronous standby, even if the batch only read. Logs are copied
    in order, so that covers all that the batch saw.

Every operation may be repeated, so it does no harm if an answer is lost, or if a batch arrives late.

An answer is a JSON object with a "part" and an "is". An operation that succeeds in the usual way has none.
*/}}

{{/*
Takes some parts through one step, with one statement for each kind of change that they make. If that
fails it is rolled back, the parts that cannot succeed are answered, and the rest are tried again: together if
the cause was found, and otherwise one by one. To reserve, oldest must have a key that is no higher than any of the
parts', for each of their series.
*/}}
CREATE FUNCTION {{.Schema}}.keelwright_step_{{.Hash}}(step text, parts bytea[], rosters bytea[], effects jsonb[], oldest bytea[])
RETURNS jsonb LANGUAGE plpgsql AS {{.Quote}}
#variable_conflict use_variable
DECLARE
	asked CONSTANT bytea[] := parts;
	names text[];
	running bytea; -- the part whose custom statement is running
	running_since timestamptz;
	reasons jsonb := '[]';
	refused bytea[];
	answers jsonb := '[]';
	one record;
	ok boolean;
	changed bigint;
BEGIN
	BEGIN
		IF step = 'reserve' THEN
			INSERT INTO keelwright_fence (part) SELECT unnest(parts);
			IF EXISTS (SELECT FROM unnest(oldest) AS p JOIN keelwright_floor l ON l.series = substr(p, 1, 8) WHERE p < l.below) THEN
				RAISE 'a part is below the floor';
			END IF;
			INSERT INTO keelwright_held (part, roster, effects, born)
			SELECT unnest(parts), unnest(rosters), unnest(effects), (SELECT greatest(txid_current(), {{template "horizon"}}));
		ELSE
			WITH gone AS (DELETE FROM keelwright_held h WHERE h.part = ANY (asked) RETURNING h.part, h.effects)
			SELECT coalesce(array_agg(gone.part), '{}'), array_agg(gone.effects) INTO parts, effects FROM gone;
			DELETE FROM keelwright_locks l WHERE l.part = ANY (parts);
			IF step = 'cancel' THEN
				UPDATE keelwright_fence f SET vetoed = true WHERE f.part = ANY (parts);
			ELSIF cardinality(parts) < cardinality(asked) THEN
				answers := keelwright_look_{{.Hash}}(ARRAY(SELECT unnest(asked) EXCEPT SELECT unnest(parts)));
			END IF;
		END IF;

		names := ARRAY(SELECT DISTINCT jsonb_object_keys(unnest(effects)));
		IF NOT names <@ ARRAY[{{template "names" .Effects}}] THEN
			RAISE undefined_object USING MESSAGE = format(
				'the part was reserved with a declaration that this replica does not have; it uses %s', array_to_string(names, ' and '));
		END IF;

		IF step = 'reserve' THEN
			{{- range .Effects}}{{statements "locks" .}}{{end}}
			{{- range .Effects}}{{statements "reserve" .}}{{if eq .Kind "claim"}}{{statements "references" .}}{{end}}{{end}}
			{{- with .Rehearsed}}
			IF names && ARRAY[{{template "names" .}}] THEN
				BEGIN
					{{- range .}}{{statements "confirm" .}}{{statements "references" .}}{{end}}
					RAISE SQLSTATE 'KW002'; -- undoes the inserts
				EXCEPTION WHEN SQLSTATE 'KW002' THEN
				END;
			END IF;
			{{- end}}
		ELSIF step = 'confirm' THEN
			{{- range .Effects}}{{statements "confirm" .}}{{end}}
		ELSE
			{{- range .Backward}}{{statements "cancel" .}}{{end}}
		END IF;
		RETURN answers;
	EXCEPTION
	WHEN query_canceled THEN
		-- The time limit fires only once, so the batch cannot go on. If one part is to blame, the sender tries again without it.
		IF running IS NULL OR clock_timestamp() - running_since < interval '{{.Slow}} s' THEN
			RAISE;
		END IF;
		RAISE SQLSTATE 'KW003' USING MESSAGE = SQLERRM, DETAIL = encode(running, 'hex');
	WHEN OTHERS OR assert_failure THEN -- this answer is used only if the part was alone
		answers := jsonb_build_array(jsonb_build_object('part', asked[1], 'why', SQLERRM, 'is', CASE
			WHEN SQLSTATE IN ('55P03', '40001', '40P01') THEN 'conflict'
			WHEN SQLSTATE = 'P0001' AND step = 'reserve' THEN 'declined'
			ELSE 'failed' END));
	END;

	IF step = 'reserve' AND names IS NULL THEN -- it got no further than the fence
		reasons := jsonb_path_query_array(keelwright_look_{{.Hash}}(asked), '$[*] ? (@."is" != "absent")');
	ELSIF step = 'reserve' THEN
		BEGIN
			{{- range .Effects}}{{statements "explain" .}}{{statements "explain locks" .}}{{end}}
		EXCEPTION WHEN OTHERS THEN -- a value that is not of its column's type, which is found below
		END;
	END IF;
	IF reasons <> '[]' THEN
		answers := reasons;
		refused := ARRAY(SELECT (jsonb_array_elements(reasons) ->> 'part')::bytea);
	END IF;

	IF cardinality(asked) = 1 THEN
		RETURN answers;
	ELSIF refused IS NOT NULL THEN
		SELECT array_agg(x.part), array_agg(x.roster), array_agg(x.effect) INTO parts, rosters, effects
		FROM unnest(asked, rosters, effects) AS x (part, roster, effect) WHERE x.part <> ALL (refused);
		RETURN answers || CASE WHEN parts IS NULL THEN '[]' ELSE keelwright_step_{{.Hash}}(step, parts, rosters, effects, parts) END;
	END IF;
	answers := '[]';
	FOR one IN SELECT * FROM unnest(asked, rosters, effects) AS x (part, roster, effect) LOOP
		answers := answers || keelwright_step_{{.Hash}}(step, ARRAY[one.part], ARRAY[one.roster], ARRAY[one.effect], ARRAY[one.part]);
	END LOOP;
	RETURN answers;
END {{.Quote}};

{{/* Says what has become of some parts. Below the floor a veto means nothing, since the record of a commit may be gone. */}}
CREATE FUNCTION {{.Schema}}.keelwright_look_{{.Hash}}(parts bytea[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS {{.Quote}}
BEGIN
	RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('part', p, 'roster', h.roster, 'promised', h.promised, 'accepted', h.accepted, 'is', CASE
			WHEN h.part IS NOT NULL THEN 'held'
			WHEN NOT f.vetoed THEN 'committed'
			WHEN p < l.below THEN 'forgotten'
			WHEN f.vetoed THEN 'vetoed'
			ELSE 'absent' END)), '[]')
		FROM unnest(parts) AS p
		LEFT JOIN LATERAL (SELECT * FROM keelwright_held h WHERE h.part = p LIMIT 1) AS h ON true
		LEFT JOIN LATERAL (SELECT * FROM keelwright_fence f WHERE f.part = p LIMIT 1) AS f ON true
		LEFT JOIN keelwright_floor l ON l.series = substr(p, 1, 8));
END {{.Quote}};

{{/*
Does a batch's operations, of which no two are for the same part. Outcomes come first, so that what they
release can be reserved again at once.

Plans are made once for each session, perhaps while the tables are empty. The settings leave the planner only
lookups in an index, which suit a table of any size. LIMIT and OFFSET keep it from turning the lookups in the
store's own tables into a join, which could read a whole index: those tables look small, but may be full of dead rows.
*/}}
CREATE FUNCTION {{.Schema}}.keelwright_work_{{.Hash}}({{template "parameters"}}) RETURNS jsonb LANGUAGE plpgsql
SET search_path = {{.SearchPath}} SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off
SET enable_bitmapscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET enable_memoize = off SET enable_hashagg = off
SET bytea_output = hex SET lock_timeout = 0 AS {{.Quote}}
#variable_conflict use_variable
DECLARE
	answers jsonb := '[]';
	horizon bigint;
	began timestamptz;
	one record;
BEGIN
	IF pg_is_in_recovery() THEN -- a pooler can change servers under an open connection
		RAISE read_only_sql_transaction USING MESSAGE = 'connect to the primary, not to a standby';
	END IF;
	IF floors <> '{}' THEN
		INSERT INTO keelwright_floor AS f SELECT DISTINCT ON (1) substr(b, 1, 8), b FROM unnest(floors) AS b ORDER BY 1, 2 DESC
		ON CONFLICT ON CONSTRAINT keelwright_floor_pkey DO UPDATE SET below = excluded.below WHERE f.below < excluded.below;
	END IF;
	IF list THEN
		SELECT jsonb_build_array(jsonb_build_object('is', 'list', 'parts', array_agg(h.part))), least(min(h.born), txid_snapshot_xmin(txid_current_snapshot()))
		INTO answers, horizon FROM keelwright_held h WHERE h.born >= {{template "horizon"}};
		UPDATE keelwright_horizon z SET born = horizon WHERE abs(z.born - horizon) > 100; -- so an idle store writes nothing
	END IF;

	PERFORM pg_advisory_xact_lock('keelwright_held'::regclass::oid::int, unnest(shards));
	began := clock_timestamp();
	lock_timeout := set_config('lock_timeout', lock_timeout, true);
	SET CONSTRAINTS ALL IMMEDIATE; -- or one part could fail the commit of all

	IF commits <> '{}' THEN
		answers := answers || keelwright_step_{{.Hash}}('confirm', commits, NULL, NULL, NULL);
	END IF;
	IF aborts <> '{}' THEN
		answers := answers || keelwright_step_{{.Hash}}('cancel', aborts, NULL, NULL, NULL);
	END IF;

	IF prepares <> '{}' THEN
		answers := answers || keelwright_step_{{.Hash}}('reserve', prepares, rosters, effects, oldest);
	END IF;

	IF releases <> '{}' THEN
		DELETE FROM keelwright_locks l WHERE l.part = ANY (releases);
	END IF;
	IF claimants <> '{}' THEN
		-- A lock has a time only until its work is prepared, and may be taken over once that is a lease ago.
		INSERT INTO keelwright_locks AS l (key, part, since) SELECT DISTINCT ON (x.lock) x.lock, x.name, clock_timestamp()
		FROM unnest(claimants, keys, locks) AS x (name, k, lock) WHERE NOT EXISTS (SELECT FROM keelwright_claim c WHERE c.k = x.k OFFSET 0)
		ON CONFLICT (key) DO UPDATE SET part = excluded.part, since = excluded.since
		WHERE abs(extract(epoch FROM excluded.since - l.since)) > {{.Lease}};
		SELECT answers || coalesce(jsonb_agg(jsonb_build_object('part', x.name, 'value', c.value,
			'is', CASE WHEN c.k IS NULL THEN 'conflict' ELSE 'committed' END, 'why', 'the key is claimed by another just now')), '[]') INTO answers
		FROM unnest(claimants, keys, locks) AS x (name, k, lock) LEFT JOIN LATERAL (SELECT * FROM keelwright_claim c WHERE c.k = x.k LIMIT 1) AS c ON true
		WHERE c.k IS NOT NULL OR NOT EXISTS (SELECT FROM keelwright_locks l WHERE l.key = x.lock AND l.part = x.name OFFSET 0);
	END IF;

	IF recovers <> '{}' THEN
		INSERT INTO keelwright_fence (part, vetoed) SELECT p, true FROM unnest(recovers) AS p
		WHERE NOT EXISTS (SELECT FROM keelwright_floor l WHERE l.series = substr(p, 1, 8) AND p < l.below) ON CONFLICT DO NOTHING;
		FOR one IN SELECT * FROM unnest(recovers, promised, accepted) AS x (part, promised, accepted) WHERE x.promised <> '' OR x.accepted <> '' LOOP
			UPDATE keelwright_held h SET promised = greatest(h.promised, one.promised), accepted = greatest(h.accepted, one.accepted)
			WHERE h.part = one.part AND (h.promised < one.promised OR h.accepted < one.accepted);
		END LOOP;
		looks := looks || recovers;
	END IF;
	IF looks <> '{}' THEN
		answers := answers || keelwright_look_{{.Hash}}(looks);
	END IF;

	-- The sender sizes its batches by this. It leaves out the waits for locks and the disk, which a smaller batch would not shorten.
	IF clock_timestamp() - began > interval '{{.Slow}} s' THEN
		answers := answers || jsonb_build_object('is', 'slow', 'seconds', extract(epoch FROM clock_timestamp() - began));
	END IF;

	-- A commit waits for the standby only if the transaction has written to the log.
	IF current_setting('synchronous_standby_names') <> '' THEN
		PERFORM pg_logical_emit_message(true, 'keelwright', '');
	END IF;
	RETURN answers;
END {{.Quote}};

{{/*
This is a procedure so that it can commit. The locks are then never held while the server waits for a replica,
which may be frozen or cut off. Nothing here relies on the session, which a pooler may share with others.
*/}}
CREATE PROCEDURE {{.Schema}}.keelwright_batch_{{.Hash}}({{template "parameters"}}, INOUT answers jsonb) LANGUAGE plpgsql AS {{.Quote}}
BEGIN
	IF current_setting('transaction_isolation') <> 'read committed' THEN
		COMMIT;
		SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
	END IF;
	answers := {{.Schema}}.keelwright_work_{{.Hash}}(shards, commits, aborts, prepares, rosters, effects, oldest,
		recovers, promised, accepted, looks, releases, claimants, keys, locks, floors, list, lock_timeout);

	-- These come last, in case a custom statement has changed them. A wait for the standby that is cancelled shows only as a warning.
	IF current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN
		SET LOCAL synchronous_commit = on;
	END IF;
	IF current_setting('client_min_messages') = 'error' THEN
		SET LOCAL client_min_messages = warning;
	END IF;
	COMMIT;
END {{.Quote}};

{{/*
No held part was born before the horizon, so a search of them all begins there. Otherwise it would pass every row that
vacuum has not removed, and during a long transaction elsewhere, such as a backup, vacuum removes none.

A part is born at its transaction's id. A list moves the horizon to the oldest part that it sees, or to the oldest transaction
that it cannot see yet. If the tables are restored on a server whose ids are lower, parts are born at the horizon until then.
*/}}
{{define "horizon"}}(SELECT coalesce(min(z.born), 0) FROM keelwright_horizon z){{end}}

{{define "names"}}{{range $i, $e := .}}{{if $i}}, {{end}}{{literal .Name}}{{end}}{{end}}

{{define "parameters" -}}
	shards int[], commits bytea[], aborts bytea[], prepares bytea[], rosters bytea[], effects jsonb[], oldest bytea[],
	recovers bytea[], promised text[], accepted text[], looks bytea[],
	releases bytea[], claimants bytea[], keys bytea[], locks bigint[], floors bytea[], list boolean, lock_timeout text
{{- end}}
