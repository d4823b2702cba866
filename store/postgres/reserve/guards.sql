{{/*
The statements that make one guard (guard.go), as a Go template. Each step does nothing if it has been done. It locks only one of the
tables that others write to, and has a transaction to itself, so that it cannot deadlock with them.
*/}}

{{/* What "lock keys" in effects.sql gives for a row of the table. A key with a null in it has no lock.
A session keeps its plan, with the columns' types in it. The regclass has it plan again when the table is altered. */}}
{{define "locks of row"}}array_remove(ARRAY[CASE WHEN {{literal .Effect.Table}}::regclass IS NULL THEN 0 END
	{{- range .Keys}}, CASE WHEN num_nulls({{range $j, $v := .}}{{if $j}}, {{end}}line.{{.Column}}{{end}}) = 0
		THEN hash_record_extended(ROW({{literal $.Effect.Scope}}::text{{range .}}, {{literal .Column}}::text, line.{{.Column}}{{.Cast}}{{end}}), 0) END
	{{- end}}], NULL)
{{- end}}

{{- if .IsCounter}}
{{/*
A trigger sees only the old row and the new, and cannot tell free = free + 5 from free = 12. The second loses whatever was taken since
that value was worked out. So the writer must say which it is. An abort finds the row by its key, so a change of that needs the same word,
and so does a deletion, after which a new row could take the key.
*/ -}}
IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {{literal .Effect.Table}}::regclass AND tgname = '{{.Name}}') THEN
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}() RETURNS trigger LANGUAGE plpgsql AS ${{.Name}}$
BEGIN
	-- The regclass has the session plan this again when the table is altered.
	IF {{literal .Effect.Table}}::regclass IS NULL OR TG_OP <> 'UPDATE' OR NEW.{{.Effect.Column}} IS DISTINCT FROM OLD.{{.Effect.Column}}
		{{- range .Effect.Key}} OR NEW.{{.Column}} IS DISTINCT FROM OLD.{{.Column}}{{end}} THEN
		RAISE object_in_use USING MESSAGE = 'Keelwright reserves from ' || {{literal .Effect.Label}} || ', and to write back a value that was read earlier, ' ||
			'or to delete a row or change its key, could lose reservations: after SET LOCAL keelwright.adjusting = on, ' ||
			'add to the column or subtract from it in one statement';
	END IF;
	RETURN NULL;
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN -- a guard that is out of date must not stop the application
	RETURN NULL;
END ${{.Name}}$;

{{template "triggers" .}}

{{- else if .IsPin}}
{{/*
An outcome finds its row by the key. So while a part has claimed a row or taken from it, nobody else may delete the row or change its key,
in a batch or outside. No other row can then have that key. An abort deletes a claimed row, so nobody else may change that at all, or refer to it (referrers.sql).
A write to a counter that a part has taken from must make the difference that its writer has stated, which a stale value does not.

The guard asks the log, so it needs no hash, and knows of any release's parts. A batch writes the row and the log together. So whoever has
changed the row sees that the part is held, at any isolation level. TRUNCATE alone removes rows that its snapshot does not show.

It runs whatever the session_replication_role, except for a subscription that copies the log too, and so replays what the guard has allowed.
A part that has committed gives nothing back, so its take does not keep the row from another commit. Each could otherwise wait for the other.
*/ -}}
IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {{literal .Effect.Table}}::regclass AND tgname = '{{.Name}}') THEN
CREATE OR REPLACE FUNCTION {{.Schema}}.keelwright_parse_{{.Name}}{{template "parser"}};
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = {{.SearchPath}}, pg_temp SET jit = off AS ${{.Name}}$
DECLARE
	keelwright_holder bytea;
BEGIN
	{{- with .Effect}}
	{{- template "let a copy of the store pass" $}}
	{{- if eq .Kind "take"}}
	IF TG_OP = 'UPDATE' AND {{template "states a difference"}} THEN
		{{- template "check difference" .}}
	END IF;
	{{- end}}
	-- The regclass has the session plan this again when the table is altered.
	IF {{literal .Table}}::regclass IS NOT NULL AND TG_OP = 'UPDATE'{{range .Key}} AND NEW.{{.Column}} = OLD.{{.Column}}{{end}} THEN
		{{- if eq .Kind "claim"}}
		FOR keelwright_holder IN {{template "other holders" .}} AND {{template "may yet abort"}} LOOP
			IF current_setting('keelwright.step', true) IS DISTINCT FROM 'cancel' THEN
				{{template "refuse change" .}};
			-- An abort waits, unless the row's own abort is waiting for it, perhaps through others. The batch notes each such wait from this message.
			ELSIF NOT EXISTS (WITH RECURSIVE awaited (part) AS (SELECT keelwright_holder UNION SELECT h.part FROM awaited a, keelwright_held h
					WHERE EXISTS (SELECT FROM keelwright_locks l WHERE l.key = {{template "key of abort's wait"}} AND l.part = a.part OFFSET 0))
				SELECT FROM awaited a WHERE encode(a.part, 'hex') = current_setting('keelwright.part', true)) THEN
				DECLARE keelwright_why text := {{template "is held" .}} || ' (part ' || encode(keelwright_holder, 'hex') || ')'{{template "refuse"}};
			END IF;
		END LOOP;
		{{- else}}
		IF current_setting('keelwright.batch_of', true) <> '' THEN -- no part can come between a batch's read and its write
			IF {{literal .Table}}::regclass IS NOT NULL AND NEW.{{.Column}} < OLD.{{.Column}} AND current_setting('keelwright.step', true) = 'reserve'
				AND current_setting('keelwright.locked', true) <> '' -- an earlier release's takes do not say that they are
				AND (pg_trigger_depth() > 1 OR current_setting('keelwright.taking', true) IS DISTINCT FROM {{literal .Label}}) THEN
				IF current_setting('keelwright.part') = 'several' THEN
					DECLARE keelwright_why text := 'the parts must go one by one'{{template "refuse"}};
				END IF;
				INSERT INTO keelwright_locks (key, part) SELECT {{template "key of lowering" .}}, h.part
				FROM (SELECT decode(current_setting('keelwright.part'), 'hex')) AS h (part), (SELECT TG_RELID AS tableoid{{range .Key}}, OLD.{{.Column}} AS {{.Column}}{{end}}) AS t
				WHERE {{literal .Table}}::regclass IS NOT NULL ON CONFLICT DO NOTHING;
			END IF;
			RETURN NULL;
		ELSIF {{literal .Table}}::regclass IS NOT NULL AND NOT ({{template "states a difference"}})
			AND (NEW.{{.Column}} IS DISTINCT FROM OLD.{{.Column}} OR {{template "adjusting"}} IN ('on', 'true')) THEN
			IF EXISTS ({{template "other holders" .}}) THEN
				RAISE lock_not_available USING MESSAGE = 'a row of ' || {{literal .Label}} || ' is held by a Keelwright transaction just now, and the write could lose that reservation: ' ||
					'state what it adds, as with SET LOCAL keelwright.difference = 20, or try again once that transaction has ended';
			END IF;
		END IF;
		{{- end}}
	ELSIF TG_OP = 'TRUNCATE' AND current_setting('transaction_isolation') <> 'read committed' THEN
		RAISE object_in_use USING MESSAGE = 'Keelwright may hold rows of ' || {{literal .Label}} || ' that this snapshot does not show: run TRUNCATE at READ COMMITTED';
	ELSIF EXISTS ({{template "other holders" .}}{{if eq .Kind "take"}} AND NOT (current_setting('keelwright.step', true) = 'confirm' AND {{template "has committed"}}) IS TRUE{{end}}) THEN
		{{template "refuse change" .}};
	END IF;
	RETURN NULL;
EXCEPTION WHEN undefined_table OR undefined_column OR undefined_function OR undefined_object OR data_exception THEN
	-- The table or its key has been renamed or changed, and may be changed back. So any row counts as held while one is, unless the
	-- table has been rewritten, and any unique key as the effect's. At other times such a guard must not stop the application.
	IF to_regclass('keelwright_held') IS NULL{{if eq .Kind "take"}} OR TG_OP = 'UPDATE' AND NOT EXISTS (SELECT FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
		WHERE i.indrelid = TG_RELID AND i.indisunique AND to_jsonb(NEW) -> a.attname::text <> to_jsonb(OLD) -> a.attname::text){{end}} THEN
		RETURN NULL;
	ELSIF EXISTS (SELECT FROM {{template "held uses" .}}, string_to_array({{template "origin" .}}, ' ') AS saved
		WHERE saved[2] = TG_RELID::text AND (TG_OP = 'TRUNCATE' OR saved[5] = pg_relation_filenode(TG_RELID)::text)) THEN
		{{template "refuse change" .}};
	END IF;
	RETURN NULL;
	{{- end}}
END ${{.Name}}$;
{{if .HasReferrers}}{{template "referrers' function" .}}{{end}}

{{template "triggers" .}}

{{if eq .Effect.Kind "take" -}}
{{/* Only a trigger that comes before it sees an update which moves a row to another partition. */}}
IF (SELECT relkind = 'p' FROM pg_class WHERE oid = {{literal .Effect.Table}}::regclass)
	AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {{literal .Effect.Table}}::regclass AND tgname = '{{.Name}}_move') THEN
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}_move() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = {{.SearchPath}}, pg_temp AS ${{.Name}}$
BEGIN
	IF {{literal .Effect.Table}}::regclass IS NULL{{range .Effect.Key}} OR NEW.{{.Column}} IS DISTINCT FROM OLD.{{.Column}}{{end}} THEN
		{{- template "check difference" .Effect}}
	END IF;
	RETURN NEW;
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN -- a guard that is out of date must not stop the application
	RETURN NEW;
END ${{.Name}}$;
CREATE TRIGGER {{.Name}}_move BEFORE UPDATE ON {{.Effect.Table}} FOR EACH ROW WHEN ({{template "states a difference"}}) EXECUTE FUNCTION {{.Schema}}.{{.Name}}_move();
END IF;
{{- end}}

DECLARE
	one record;
BEGIN
	FOR one IN SELECT tgrelid::regclass AS relation, tgname FROM pg_trigger WHERE tgname IN ('{{.Name}}', '{{.Name}}_all', '{{.Name}}_move') AND tgenabled = 'O'
		AND {{literal .Effect.Table}}::regclass IN (SELECT tgrelid::regclass UNION SELECT pg_partition_ancestors(tgrelid)) ORDER BY tgrelid
	LOOP
		EXECUTE {{template "enable always"}};
	END LOOP;
END;

DECLARE
	maker regrole := {{template "maker" .}};
	needed text[] := ARRAY(SELECT {{literal .Schema}} || '.keelwright_' || unnest('{held, locks, log, reserved}'::text[]));
BEGIN
	IF EXISTS (SELECT FROM unnest(needed) AS n WHERE NOT has_table_privilege(maker, n, 'SELECT')) THEN
		RAISE insufficient_privilege USING MESSAGE = format('the guard runs as the role that made it: run GRANT SELECT ON %s TO %s', array_to_string(needed, ', '), maker);
	END IF;
END;
{{.NextStep}}{{template "keep types" .}}
{{if .HasReferrers}}{{.NextStep}}{{template "guard a referrer" .}}{{end}}

{{- else if .Keys}}
{{/*
The application writes its row and then tries the key's lock. A batch takes the lock and then tries its row. Each try is an insert
into a unique index, which waits for a transaction in progress and ignores snapshots. So one of the two meets the other, at any isolation level.
A batch is held to this too, except where it says that it has taken the locks itself. One of 9d016a19 says nothing, and passes.
*/}}
IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {{literal .Effect.Table}}::regclass AND tgname = '{{.Name}}') THEN
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${{.Name}}$
DECLARE
	line record := NEW;
	keys bigint[];
BEGIN
	{{- template "let a copy of the store pass" .}}
	keys := {{template "locks of row" .}};
	IF TG_OP = 'UPDATE' THEN
		line := OLD;
		keys := ARRAY(SELECT unnest(keys) EXCEPT SELECT unnest({{template "locks of row" .}}));
	END IF;
	IF keys = '{}' THEN
		RETURN NULL;
	END IF;
	INSERT INTO {{.Schema}}.keelwright_locks (key, part) SELECT DISTINCT unnest(keys), ''::bytea;
	RAISE SQLSTATE 'KW002'; -- undoes the try
EXCEPTION
WHEN SQLSTATE 'KW002' OR syntax_error_or_access_rule_violation THEN -- a guard that is out of date, or has lost its privilege, must not stop the application
	RETURN NULL;
WHEN unique_violation THEN
	IF current_setting('keelwright.locked', true) <> '' THEN
		IF NOT EXISTS (SELECT FROM {{.Schema}}.keelwright_locks uses WHERE key = ANY (keys) AND {{template "is another part"}})
			OR current_setting('keelwright.step') = 'beside' THEN
			RETURN NULL;
		END IF;
	-- The batches of earlier releases do not say that they are batches, but they have the store's lock.
	ELSIF EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND objsubid = 2 AND objid = 0
		AND classid = to_regclass({{literal .Schema}} || '.keelwright_held')) THEN
		RETURN NULL;
	END IF;
	DECLARE keelwright_why text := 'a row of ' || {{literal .Effect.Label}} || ' with this key is held by a Keelwright transaction just now'{{template "refuse"}};
END ${{.Name}}$;

CREATE TRIGGER {{.Name}} AFTER INSERT OR UPDATE ON {{.Effect.Table}} FOR EACH ROW
WHEN (current_setting('keelwright.batch_of', true) IS DISTINCT FROM {{literal .Schema}}
	OR strpos(nullif(current_setting('keelwright.locked', true), ''), {{literal .Effect.Name}}) = 0) EXECUTE FUNCTION {{.Schema}}.{{.Name}}();
END IF;

DECLARE
	maker regrole := {{template "maker" .}};
	locks regclass := {{literal .Schema}} || '.keelwright_locks';
BEGIN
	IF NOT has_table_privilege(maker, locks, 'INSERT') THEN
		RAISE insufficient_privilege USING MESSAGE = format('the guard runs as the role that made it: run GRANT INSERT ON %s TO %s', locks, maker);
	END IF;
END;
{{.NextStep}}{{template "guard against the replica role" .Name}}

{{- else if .Backs}}
{{/* The server checks no foreign key for a session in the replica role, so this checks that of the guard below. */}}
IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {{literal .Backs.Parent}}::regclass AND tgname = '{{.Name}}') AND has_table_privilege({{literal .Backs.Parent}}::regclass, 'TRIGGER') THEN
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = {{.SearchPath}}, pg_temp AS ${{.Name}}$
BEGIN
	{{- template "let a copy of the store pass" .}}
	{{- with .Backs}}
	IF EXISTS (SELECT FROM {{.Schema}}.{{.Name}} WHERE ({{template "referring" .}}) = ({{.ParentColumns "OLD."}}))
		AND NOT EXISTS (SELECT FROM {{.Parent}} t WHERE ({{.ParentColumns "t."}}) = ({{.ParentColumns "OLD."}})) THEN
		DECLARE keelwright_why text := 'a row of ' || {{literal .Effect.Label}} || ' that refers to this one is held by a Keelwright transaction just now'{{template "refuse"}};
	END IF;
	{{- end}}
	RETURN NULL;
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN -- a guard that is out of date must not stop the application
	RETURN NULL;
END ${{.Name}}$;

CREATE TRIGGER {{.Name}} AFTER UPDATE OR DELETE ON {{.Backs.Parent}} FOR EACH ROW
WHEN (current_setting('session_replication_role') = 'replica') EXECUTE FUNCTION {{.Schema}}.{{.Name}}();
END IF;
{{.NextStep}}{{template "guard against the replica role" .Name}}
{{.NextStep}}{{.MayWait}}
DECLARE
	statements text := (SELECT string_agg(format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER %I', tgrelid::regclass, tgname), '; ') FROM pg_trigger
		WHERE tgname = '{{.Name}}' AND tgenabled <> 'A' AND {{literal .Backs.Parent}}::regclass IN (tgrelid, pg_partition_root(tgrelid)));
BEGIN
	IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = {{literal .Backs.Parent}}::regclass AND tgname = '{{.Name}}') THEN
		RAISE insufficient_privilege USING MESSAGE = format('a session in the replica role could delete the parent of a held row: call Migrate as the owner of %s too, '
			'or run GRANT TRIGGER ON %1$s TO %2$I', {{literal .Backs.Parent}}, current_user);
	ELSIF statements IS NOT NULL THEN
		RAISE insufficient_privilege USING MESSAGE = 'a session in the replica role could delete the parent of a held row: have the owner of each table run ' || statements;
	END IF;
END;

{{- else}}
{{/*
A row here refers to the parent in place of the held one. It goes with its part's lock, whichever release finishes the part.
The foreign key is made again if it has been dropped, or if another table or column has taken its parent's name. It leaves the earlier rows unchecked.
*/}}
IF NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = {{literal .Schema}}::regnamespace AND relname = '{{.Name}}') THEN
	CREATE TABLE {{.Schema}}.{{.Name}} (lock bigint NOT NULL REFERENCES {{.Schema}}.keelwright_locks ON DELETE CASCADE
		{{- range $i, $v := .From}}, k{{$i}} {{.Type}}{{.Collate}}{{end}}) WITH (vacuum_truncate = false);
	CREATE INDEX ON {{.Schema}}.{{.Name}} (lock);
	CREATE INDEX ON {{.Schema}}.{{.Name}} ({{template "referring" .}}); -- or each parent that is deleted would cost a scan
	ALTER TABLE {{.Schema}}.{{.Name}} REPLICA IDENTITY FULL; -- or a publication of all tables would forbid its deletes
END IF;
{{.NextStep}}
IF EXISTS ({{template "foreign key" .}} AND (pg_identify_object('pg_class'::regclass, confrelid, 0)).identity || ARRAY(
	SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = confrelid AND attnum = k) FROM unnest(confkey) AS k)
	<> ARRAY[{{literal .Parent}}{{range .To}}, {{literal .}}{{end}}]) THEN
	ALTER TABLE {{.Schema}}.{{.Name}} DROP CONSTRAINT {{.Name}};
END IF;
{{.NextStep}}
IF NOT EXISTS ({{template "foreign key" .}}) THEN
	ALTER TABLE {{.Schema}}.{{.Name}} ADD CONSTRAINT {{.Name}} FOREIGN KEY ({{template "referring" .}}) REFERENCES {{.Parent}} ({{.ParentColumns ""}}) NOT VALID;
END IF;
{{- end}}

{{- define "states a difference"}}coalesce(current_setting('keelwright.difference', true), '') <> '' AND coalesce(current_setting('keelwright.batch_of', true), '') = ''{{end}}
{{- define "check difference"}}
		IF {{literal .Table}}::regclass IS NOT NULL AND (NEW.{{.Column}}::numeric - OLD.{{.Column}}
			= coalesce(substring(current_setting('keelwright.difference') FROM '^[-+]?[0-9]*[.]?[0-9]+$'),
				(SELECT stated[2] FROM regexp_matches(current_setting('keelwright.difference'), '([^,=]+)= *([-+]?[0-9]*[.]?[0-9]+) *(?:,|$)', 'g') AS stated
				WHERE trim(stated[1]) = (parse_ident({{literal .Column}}))[1]))::numeric) IS NOT TRUE THEN -- a stale value may equal the present one, so no counter is exempt
			RAISE serialization_failure USING MESSAGE = format('the write would not change %s by %s, as keelwright.difference says, and could lose reservations: '
				'add to the column or subtract from it in one statement, and if the row''s counters change by different amounts, name them all, as in ''free=-1, plugs=0''',
				{{literal .Label}}, current_setting('keelwright.difference'));
		END IF;
{{- end}}

{{- define "let a copy of the store pass"}}
	IF current_setting('session_replication_role') = 'replica' THEN
		IF EXISTS (SELECT FROM pg_stat_subscription s JOIN pg_subscription_rel r ON r.srsubid = s.subid
			WHERE s.pid = pg_backend_pid() AND r.srrelid = to_regclass({{literal .Schema}} || '.keelwright_log')) THEN
			RETURN NULL;
		END IF;
	END IF;
{{- end}}

{{/* This has one trigger run in every session, and says so, for the step to be repeated. Only a table's owner can. The data begins the trigger's name. */}}
{{- define "guard against the replica role"}}
DECLARE
	one record;
BEGIN
	FOR one IN {{template "ordinary triggers" .}} LIMIT 1 LOOP
		EXECUTE {{template "enable always"}};
		PERFORM set_config('keelwright.again', 'on', true);
	END LOOP;
END;
{{- end}}
{{- define "ordinary triggers"}}SELECT tgrelid::regclass AS relation, tgname FROM pg_trigger
	WHERE starts_with(tgname, '{{.}}') AND tgenabled = 'O' AND {{template "owns" "tgrelid"}} ORDER BY tgrelid{{end}}
{{- define "enable always"}}format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER %I', one.relation, one.tgname){{end}}
{{- define "owns"}}(SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = {{.}}){{end}}

{{/*
This follows a declaration of keelwright_why. In a batch, the application's code must not catch the error and go on without its write. So it is one that OTHERS
leaves out. In case a handler names it, the step also looks for a prepared statement, which no rollback removes. The steps of earlier releases do not.
It has no dynamic SQL, for which joined work of 28b0bb78 would be refused.
*/}}
{{- define "refuse"}};
	BEGIN
		IF coalesce(current_setting('keelwright.batch_of', true), '') = '' THEN
			RAISE lock_not_available USING MESSAGE = keelwright_why;
		ELSIF current_setting('keelwright.locked', true) <> '' AND NOT {{template "a guard has refused"}} THEN
			PREPARE keelwright_refusal AS SELECT;
		END IF;
		RAISE assert_failure USING MESSAGE = keelwright_why;
	END
{{- end}}
{{- define "a guard has refused"}}EXISTS (SELECT FROM pg_prepared_statement() s WHERE s.name = 'keelwright_refusal'){{end}}

{{- define "refuse change"}}DECLARE keelwright_why text := {{template "is held" .}}{{template "refuse"}}{{end}}
{{- define "is held" -}}
'a row of ' || {{literal .Label}} || ' is held by a Keelwright transaction just now, ' ||
	'so it cannot be {{if eq .Kind "claim"}}changed or referred to, and cannot be {{end}}deleted or given another key: try again once that has ended'
{{- end}}

{{/* A query for the uses by which other parts hold the row OLD. More conditions can follow. */}}
{{- define "other holders" -}}
SELECT uses.part FROM {{template "held uses" .}}, LATERAL (SELECT {{template "key" .}}) AS w, (SELECT TG_RELID AS tableoid{{range .Key}}, OLD.{{.Column}} AS {{.Column}}{{end}}) AS t
	WHERE {{literal .Table}}::regclass IS NOT NULL AND {{template "is another part"}}
	AND (current_setting('keelwright.part', true) IS DISTINCT FROM 'no origin' OR NOT {{template "has no origin" .}}) -- which an operator must undo
	AND CASE WHEN TG_OP = 'TRUNCATE' OR {{template "matches" .}} THEN NOT {{template "has another origin" .}} END
{{- end}}
{{- define "is another part"}}encode(uses.part, 'hex') IS DISTINCT FROM current_setting('keelwright.part', true){{end}}
{{- define "has committed"}}EXISTS (SELECT FROM keelwright_locks l WHERE l.key = {{template "key of commit" "uses.part"}} AND l.part = uses.part OFFSET 0){{end}}

{{/* A claim that has committed keeps no outcome waiting, or two could wait for each other. The trial of all held parts together is undone. */}}
{{- define "may yet abort" -}}
CASE WHEN current_setting('keelwright.step', true) IN ('confirm', 'cancel') THEN NOT {{template "has committed"}}
	ELSE current_setting('keelwright.step', true) IS DISTINCT FROM 'beside' END
{{- end}}

{{/* This ends the IF in which the guard's function is made. */}}
{{- define "triggers" -}}
CREATE TRIGGER {{.Name}} AFTER UPDATE OR DELETE ON {{.Effect.Table}} FOR EACH ROW {{template "unless meant" .}};
END IF;
{{.NextStep}}
DECLARE
	each_table regclass; -- a partition inherits only the triggers for rows
BEGIN
	FOR each_table IN SELECT {{literal .Effect.Table}}::regclass
		UNION SELECT relid FROM pg_partition_tree({{literal .Effect.Table}}) JOIN pg_class ON oid = relid WHERE relkind <> 'f'
		EXCEPT SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '{{.Name}}_all'
	LOOP
		EXECUTE 'CREATE OR REPLACE TRIGGER {{.Name}}_all AFTER TRUNCATE ON ' || each_table || ${{.Name}}$ {{template "unless meant" .}} ${{.Name}}$;
	END LOOP;
END;
{{- end}}

{{/* A pin lets through only the store's own statements, which say that they are. */}}
{{- define "unless meant" -}}
{{- if .IsPin -}}
WHEN ((pg_trigger_depth() = 0 AND current_setting('keelwright.changing', true) = {{literal .Effect.Scope}}) IS NOT TRUE)
{{- else -}}
WHEN (coalesce(current_setting('keelwright.batch_of', true), '') = '' AND {{template "adjusting"}} NOT IN ('on', 'true'))
{{- end}}
EXECUTE FUNCTION {{.Schema}}.{{.Name}}()
{{- end}}
{{- define "adjusting"}}lower(coalesce(current_setting('keelwright.adjusting', true), '')){{end}}
{{- define "maker"}}(SELECT proowner FROM pg_proc WHERE pronamespace = {{literal .Schema}}::regnamespace AND proname = '{{.Name}}'){{end}}
{{- define "referring"}}{{range $i, $v := .From}}{{if $i}}, {{end}}k{{$i}}{{end}}{{end}}
{{- define "foreign key"}}SELECT FROM pg_constraint WHERE connamespace = {{literal .Schema}}::regnamespace AND conname = '{{.Name}}'{{end}}
