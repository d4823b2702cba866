{{/*
The part of a claim's guard (guards.sql) that keeps others from referring to a claimed row. The abort would delete what refers to it, or fail.

Each table with a foreign key to the claims has a trigger. It runs after the server's own check, whose name sorts first, and which has found the
parent and locked it. A batch writes the row and the log together, so the trigger then sees whether that parent is held. A key that can be
deferred has a second trigger, which waits for the commit. They read the keys from the catalog, so they also cover the table's later ones.
*/}}

{{define "referrers' function"}}
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}_ref_check(line record, referrer regclass, is_late boolean) RETURNS void LANGUAGE plpgsql SET search_path = {{.SearchPath}}, pg_temp SET jit = off AS ${{.Name}}$
#variable_conflict use_variable
DECLARE
	any_held boolean;
	one record;
	ok boolean;
BEGIN
	{{- with .Effect}}
	-- SET CONSTRAINTS can have this trigger run before the server's check, which could then find a parent that is claimed in between. So that runs now too.
	IF is_late THEN
		FOR one IN SELECT format('%s.%I', con.connamespace::regnamespace, con.conname) AS name, {{template "keys to the claims" .}} AND con.condeferrable LOOP
			BEGIN
				{{template "lock parent"}};
			EXCEPTION WHEN insufficient_privilege THEN
				ok := false;
			END;
			CONTINUE WHEN ok;
			BEGIN
				EXECUTE 'SET CONSTRAINTS ' || one.name || ' IMMEDIATE';
			EXCEPTION WHEN foreign_key_violation THEN
				RAISE foreign_key_violation USING MESSAGE = SQLERRM || ', and Keelwright checks that key too: to defer it, use SET CONSTRAINTS ALL DEFERRED';
			END;
		END LOOP;
	END IF;
	any_held := EXISTS (SELECT FROM {{template "held uses" .}} WHERE {{template "is another part"}});
	IF NOT any_held AND current_setting('transaction_isolation') = 'read committed' THEN
		RETURN;
	END IF;
	FOR one IN SELECT {{template "refers" (printf "t.attname = ANY (%s)" (literals .KeyNames))}} AS equal_in_key,
			(SELECT relkind = 'p' FROM pg_class WHERE oid = con.confrelid) AND (NOT con.condeferrable OR is_late) AS checked_in_partitions,
			{{template "keys to the claims" .}}
	LOOP
		-- The server looks for a partitioned parent outside the snapshot. The log in the snapshot says nothing of a newer row.
		IF one.checked_in_partitions AND current_setting('transaction_isolation') <> 'read committed' AND current_setting('session_replication_role') <> 'replica' THEN
			{{template "lock parent"}};
			IF NOT ok THEN
				RAISE serialization_failure USING MESSAGE = format('%s refers to a row of %s that is newer than this snapshot, and may be held by a Keelwright transaction: try again',
					referrer, one.parent);
			END IF;
		END IF;
		CONTINUE WHEN NOT any_held;
		-- If row security may hide the claimed row, only its key is known, and any other column counts as equal.
		EXECUTE ${{$.Name}}_$SELECT NOT EXISTS (SELECT FROM (SELECT ($1).*) AS ours, {{template "held uses" .}}, LATERAL (SELECT {{template "key" .}} OFFSET 0) AS w
			WHERE {{template "is another part"}} AND {{template "may yet abort"}} AND EXISTS (SELECT FROM ${{$.Name}}_$ || CASE WHEN row_security_active({{literal .Table}}::regclass)
			THEN ${{$.Name}}_$(SELECT {{range $i, $v := .Key}}{{if $i}}, {{end}}w.k{{$i}} AS {{.Column}}{{end}}) AS theirs WHERE ${{$.Name}}_$ || coalesce(one.equal_in_key, 'true')
			ELSE ${{$.Name}}_$(SELECT t.* FROM {{.Rows}} t WHERE {{template "matches" .}}) AS theirs WHERE ${{$.Name}}_$ || one.equal END || '))'
		INTO ok USING line;
		IF NOT ok THEN
			{{template "refuse reference" .}};
		END IF;
	END LOOP;
	RETURN;
EXCEPTION WHEN undefined_table OR undefined_column OR undefined_function OR undefined_object OR data_exception THEN
	IF any_held THEN -- as for the row itself, after its table or its key has been renamed
		{{template "refuse reference" .}};
	END IF;
	RETURN;
	{{- end}}
END ${{.Name}}$;

CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}_ref() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${{.Name}}$
BEGIN
	{{- template "let a copy of the store pass" .}}
	PERFORM {{.Schema}}.{{.Name}}_ref_check(NEW, TG_RELID, false);
	RETURN NULL;
EXCEPTION WHEN invalid_schema_name THEN -- a guard that is out of date must not stop the application
	RETURN NULL;
END ${{.Name}}$;

{{/*
A table has one deferred trigger for all its guards, since 9d016a19 refuses one with any name but keelwright_guard.
Only a guard that this leaves out, being of another role and schema, gets a further one.
*/ -}}
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}_late() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${{.Name}}$
DECLARE
	guard regproc;
BEGIN
	FOR guard IN SELECT tgfoid FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = TG_RELID AND proname ~ '^keelwright_guard_pin_[0-9a-f]+_ref$'
		AND (pg_has_role(proowner, current_user, 'MEMBER') OR pronamespace = to_regnamespace({{literal .Schema}})) -- it runs with our rights
	LOOP
		EXECUTE (SELECT format('SELECT %s.%I($1, $2, true)', pronamespace::regnamespace, proname || '_check') FROM pg_proc WHERE oid = guard) USING NEW, TG_RELID;
	END LOOP;
	RETURN NULL;
END ${{.Name}}$;
{{end}}

{{/* This ends a query for the referrer's foreign keys, each as con. More conditions can follow. */}}
{{define "keys to the claims" -}}
con.confrelid::regclass AS parent, {{template "refers" "true"}} AS equal,
	(SELECT string_agg(format('ours.%I', attname), ', ') FROM pg_attribute WHERE attrelid = con.conrelid AND attnum = ANY (con.conkey)) AS referring
	FROM pg_constraint con WHERE con.conrelid = referrer AND con.contype = 'f' AND coalesce(pg_partition_root(con.confrelid), con.confrelid) = {{.Root}}
	AND NOT EXISTS (SELECT FROM pg_constraint whole WHERE whole.oid = con.conparentid AND whole.conrelid = con.conrelid)
{{- end}}

{{define "lock parent" -}}
EXECUTE format('SELECT num_nulls(%s) > 0 OR EXISTS (SELECT FROM %s AS theirs WHERE %s FOR KEY SHARE) FROM (SELECT ($1).*) AS ours', one.referring, one.parent, one.equal) INTO ok USING line
{{- end}}

{{define "refuse reference" -}}
DECLARE keelwright_why text := referrer || ' needs a row of ' || {{literal .Label}} || ' that is held by another Keelwright transaction just now: try again once that has ended'{{template "refuse"}}
{{- end}}

{{/* A query for the tables that lack one of those triggers, and whether that is the deferred one. Its data is the claim. A condition on the trigger g, and a parenthesis, must follow. */}}
{{define "unguarded referrers" -}}
SELECT con.conrelid::regclass AS referrer, late FROM (SELECT con.conrelid, con.condeferrable {{.Referrers}} OFFSET 0) AS con, LATERAL (VALUES (false), (con.condeferrable)) AS timing (late)
	WHERE NOT starts_with((SELECT relname FROM pg_class WHERE oid = con.conrelid), 'keelwright_guard_')
	AND NOT EXISTS (SELECT FROM pg_trigger g WHERE g.tgrelid = con.conrelid AND CASE WHEN NOT late THEN starts_with(g.tgname, '{{.Pin.Name}}_ref')
		WHEN g.tgname ~ '^keelwright_guard(_late[0-9a-f_]+)?$' THEN (SELECT ours.pronamespace = runs.pronamespace OR pg_has_role(ours.proowner, runs.proowner, 'MEMBER')
			FROM pg_proc runs, pg_proc ours WHERE runs.oid = g.tgfoid AND ours.proname = '{{.Pin.Name}}_ref' AND ours.pronamespace = to_regnamespace({{literal .Pin.Schema}})) END AND
{{- end}}

{{/* This makes one trigger, and says so, for the step to be repeated. */}}
{{define "guard a referrer"}}
DECLARE
	one record;
BEGIN
	FOR one IN {{template "unguarded referrers" .Effect}} true) LIMIT 1 LOOP
		{{- template "referrer's trigger" .}}
		PERFORM set_config('keelwright.again', 'on', true);
	END LOOP;
END;
{{.NextStep}}{{template "guard against the replica role" (print .Name "_ref")}}
{{.NextStep}}{{.MayWait}}
DECLARE
	statements text := (SELECT string_agg(format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', referrer, tgname), '; ') FROM ({{template "open to the replica role" .Effect}}) AS lacking
		JOIN pg_trigger ON tgrelid = referrer AND starts_with(tgname, '{{.Name}}_ref') AND tgenabled = 'O');
BEGIN
	IF statements IS NOT NULL THEN
		RAISE insufficient_privilege USING MESSAGE = 'a session in the replica role could refer to a row that is only claimed: have the owner of each table run ' || statements;
	END IF;
END;
{{end}}

{{/* That role defers no key, and so needs no deferred trigger. */}}
{{define "is enabled"}}(g.tgenabled = 'A' OR late AND g.tgenabled = 'O'){{end}}
{{define "open to the replica role"}}{{template "unguarded referrers" .}} {{template "is enabled"}}) AND NOT late GROUP BY 1, 2{{end}}

{{/*
The name has the table's OID, so that one guarded table can become a partition of another.
The trigger leaves out the store's own statements, whose rows a batch checks all at once.
*/}}
{{define "referrer's trigger"}}
		IF NOT has_table_privilege(one.referrer, 'TRIGGER') THEN
			RAISE insufficient_privilege USING MESSAGE = format('%s has no guard, and could refer to a row of %s that is only claimed: call Migrate as the owner of both, '
				'or run GRANT TRIGGER ON %1$s TO %3$I', one.referrer, {{literal .Effect.Label}}, current_user);
		END IF;
		EXECUTE format(CASE WHEN one.late THEN 'CREATE CONSTRAINT TRIGGER keelwright_guard%3$s AFTER INSERT OR UPDATE ON %2$s INITIALLY DEFERRED'
			ELSE 'CREATE OR REPLACE TRIGGER %s AFTER INSERT OR UPDATE ON %s' END, '{{.Name}}_ref' || one.referrer::oid, one.referrer,
			(SELECT format('_late_%s_%s', to_regnamespace({{literal .Schema}})::oid, tgrelid) FROM pg_trigger WHERE tgrelid = one.referrer AND tgname = 'keelwright_guard')) || ${{.Name}}$ FOR EACH ROW
			WHEN ((pg_trigger_depth() = 0 AND current_setting('keelwright.changing', true) <> '') IS NOT TRUE)
			EXECUTE FUNCTION {{.Schema}}. ${{.Name}}$ || CASE WHEN one.late THEN '{{.Name}}_late()' ELSE '{{.Name}}_ref()' END;
{{- end}}

{{/* A batch guards a table whose foreign key is newer than Open. The claim's insert keeps out any further key until the batch has ended. */}}
{{define "claim guard referrers"}}
	IF EXISTS ({{template "unguarded referrers" .}} {{template "is enabled"}} OFFSET 0)) THEN
		FOR one IN {{template "unguarded referrers" .}} true) GROUP BY 1, 2 LOOP
			{{- template "referrer's trigger" .Pin}}
		END LOOP;
		FOR one IN {{template "ordinary triggers" (print .Pin.Name "_ref")}} LOOP
			EXECUTE {{template "enable always"}};
		END LOOP;
		FOR one IN {{template "unguarded referrers" .}} {{template "is enabled"}}) LOOP
			RAISE data_exception USING MESSAGE = one.referrer || ' refers to ' || {{literal .Label}} || ', and its guard is disabled, at least in the replica role, so nothing was reserved: '
				'enable its triggers, and then call Migrate as its owner';
		END LOOP;
	END IF;
{{end}}
