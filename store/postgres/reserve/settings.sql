{{/*
The routines that keep one part's settings from the others. They become part of batch.sql.

A batch is one transaction, in which a local setting lasts to the end. The server cannot list custom settings such as app.clerk, so nothing
shows that one has been made. So if the application has any code that may make one, and a batch may run code, its parts go one by one, and
the settings are put back after each: the server's own, and each custom one that any code names, to make it or to read it.

That is not enough if code reads a name that it builds, or makes a setting that our role may not. Those take RESET ALL, which would also erase
whatever a pooler or a login trigger has set. So it runs only in a session that has neither. In any other, a part that would need it fails.
*/}}
{{define "routines for settings"}}
CREATE FUNCTION {{.Schema}}.keelwright_is_harmless_{{.Hash}}() RETURNS boolean LANGUAGE plpgsql SET jit = off SET enable_seqscan = off AS {{.Quote}}
BEGIN
	RETURN NOT EXISTS (SELECT FROM pg_catalog.pg_proc p WHERE p.oid >= 16384 AND NOT pg_catalog.starts_with(p.proname, 'keelwright_')
		AND ({{template "routine sets" .}} OR {{.RoutineCatches}}));
END {{.Quote}};

CREATE FUNCTION {{.Schema}}.keelwright_may_set_{{.Hash}}(names text[], expression_sets boolean) RETURNS boolean LANGUAGE plpgsql
SET search_path = {{.SearchPath}} SET plan_cache_mode = force_generic_plan SET jit = off SET enable_seqscan = off SET lock_timeout = 1 AS {{.Quote}}
BEGIN
	{{- range .Effects}}{{if .Custom}}
	IF {{literal .Name}} = ANY (names) AND concat_ws(E'\n;', {{literal .Custom.Reserve}}, {{literal .Custom.Confirm}}, {{literal .Custom.Cancel}}) ~* {{literal $.MakesSetting}} THEN
		RETURN true;
	END IF;
	{{- end}}{{end}}
	IF NOT expression_sets AND NOT EXISTS (SELECT {{template "routines that set" .}}) THEN
		RETURN false;
	END IF;
	{{- range .Effects}}{{statements "runs code" .}}{{end}}
	RETURN false;
END {{.Quote}};

{{/*
Whether a part could make a setting whose name is built. A routine that does so counts only if something may lead to it: a trigger, a default
or the like, or a custom statement, perhaps through other routines. One with dynamic SQL may call any.
*/}}
CREATE FUNCTION {{.Schema}}.keelwright_builds_{{.Hash}}(statements text[]) RETURNS boolean LANGUAGE plpgsql SET jit = off AS {{.Quote}}
BEGIN
	RETURN EXISTS (SELECT FROM unnest(statements) AS source WHERE source ~* {{literal .SetsBuiltName}})
		OR EXISTS (SELECT FROM ({{.StoredExpressions}}) AS code (tree) WHERE tree ~ {{literal .StoresBuiltSet}})
		OR EXISTS (WITH RECURSIVE routines AS (SELECT oid, lower(proname::text) AS name, lower(prosrc) AS source, prosqlbody::text AS tree FROM pg_proc
				WHERE oid >= 16384 AND NOT starts_with(proname, 'keelwright_')),
			setters AS (SELECT r.oid, r.name FROM routines r WHERE r.source ~ {{literal .SetsBuiltName}} OR r.tree ~ {{literal .StoresBuiltSet}}
				UNION SELECT r.oid, r.name FROM setters s JOIN routines r ON {{template "may call" "r.source"}} OR strpos(r.tree, ':funcid ' || s.oid || ' ') > 0)
			SELECT FROM setters s WHERE EXISTS (SELECT FROM unnest(statements) AS source WHERE {{template "may call" "lower(source)"}})
				OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = s.oid AND classid NOT IN ('pg_proc'::regclass, 'pg_event_trigger'::regclass)));
END {{.Quote}};

{{/*
Returns names and values. The role comes after its user, which resets it. Three names are only notes: keelwright.resets if RESET ALL is to be used,
keelwright.shared if it must not be, and keelwright.refuses if a part that runs code would need it all the same. A pooler gives its client a made-up process id.
*/}}
CREATE FUNCTION {{.Schema}}.keelwright_settings_{{.Hash}}(senders_pid text) RETURNS text[] LANGUAGE plpgsql AS {{.Quote}}
DECLARE
	statements text[] := '{}'::text[]{{range .Effects}}{{with .Custom}} || ARRAY[{{literal .Reserve}}, {{literal .Confirm}}, {{literal .Cancel}}]{{end}}{{end}};
	code text[] := ARRAY(SELECT p.prosrc FROM pg_proc p WHERE p.oid >= 16384 AND NOT starts_with(p.proname, 'keelwright_')) || statements;
	bodies text[] := ARRAY(SELECT prosqlbody::text FROM pg_proc WHERE oid >= 16384 AND prosqlbody IS NOT NULL);
	trees text[] := ARRAY({{.StoredExpressions}}) || bodies;
	reads_any boolean := EXISTS (SELECT FROM unnest(code) AS source WHERE source ~* {{literal .ReadsBuiltName}})
		OR EXISTS (SELECT FROM unnest(trees) AS tree WHERE tree ~ {{literal .StoresBuiltRead}});
	notes text[];
	one text;
	settings text[] := '{}';
BEGIN
	IF senders_pid <> pg_backend_pid()::text OR EXISTS (SELECT FROM pg_event_trigger WHERE evtevent = 'login') THEN
		notes := '{keelwright.shared}';
		IF reads_any AND {{.Schema}}.keelwright_builds_{{.Hash}}(statements) THEN
			notes := '{keelwright.shared, keelwright.refuses}';
		END IF;
	ELSIF reads_any THEN
		notes := '{keelwright.resets}';
	END IF;
	FOREACH one IN ARRAY '{session_authorization, role, keelwright.batch_of, keelwright.locked}'::text[] || notes || ARRAY(
		SELECT s.name {{template "settings that were made"}}
		UNION SELECT (regexp_matches(source, {{literal .NamesSetting}}, 'gi'))[1] FROM unnest(code) AS source
		UNION SELECT (SELECT string_agg(chr(byte::int), '') FROM string_to_table(bytes[1], ' ') AS byte)
			FROM unnest(trees) AS tree, regexp_matches(tree, {{literal .StoresName}}, 'g') AS bytes)
	LOOP
		BEGIN
			settings := settings || ARRAY[[one, current_setting(one, true)]];
		EXCEPTION WHEN insufficient_privilege THEN -- it is an extension's, and only for superusers
		END;
	END LOOP;
	RETURN settings;
END {{.Quote}};

{{/* Only the session's own settings are put back for good. A local value may mask another for the session, so it does not trust one that looks unchanged. */}}
CREATE FUNCTION {{.Schema}}.keelwright_put_back_{{.Hash}}(settings text[], is_local boolean) RETURNS void LANGUAGE plpgsql AS {{.Quote}}
DECLARE
	one text[];
BEGIN
	IF 'keelwright.resets' = ANY (settings[:][1:1]) THEN
		RESET ALL;
	END IF;
	PERFORM set_config(s.name, NULL, false) {{template "settings that were made"}} AND s.name <> ALL (settings[:][1:1]);
	FOREACH one SLICE 1 IN ARRAY settings LOOP
		IF one[2] IS DISTINCT FROM current_setting(one[1], true) OR one[1] = 'role' OR NOT is_local AND one[2] IS NOT NULL THEN
			BEGIN
				PERFORM set_config(one[1], one[2], one[1] NOT IN ('session_authorization', 'role')
					AND (is_local OR one[1] IN ('statement_timeout', 'client_connection_check_interval', 'transaction_timeout')));
			EXCEPTION WHEN insufficient_privilege OR cant_change_runtime_param THEN
				IF one[2] IS DISTINCT FROM current_setting(one[1], true) THEN
					RAISE;
				END IF;
			END;
		END IF;
	END LOOP;
EXCEPTION WHEN insufficient_privilege THEN -- a SECURITY DEFINER routine has made the setting, and only RESET ALL needs no privilege
	IF 'keelwright.resets' = ANY (settings[:][1:1]) THEN
		RAISE;
	ELSIF 'keelwright.shared' = ANY (settings[:][1:1]) THEN
		RAISE feature_not_supported USING MESSAGE = 'a routine has made a setting that the store cannot undo behind a pooler or a login trigger (' || SQLERRM
			|| '): make it in the SET clause of that routine';
	END IF;
	PERFORM {{.Schema}}.keelwright_put_back_{{.Hash}}(settings || ARRAY[['keelwright.resets', NULL]], is_local);
END {{.Quote}};
{{end}}

{{/* The names are the whole batch's, so this asks again for the part's own. */}}
{{define "refuse built names"}}
			IF 'keelwright.refuses' = ANY (settings[:][1:1]) THEN
				IF {{.Schema}}.keelwright_may_set_{{.Hash}}(ARRAY(SELECT jsonb_object_keys(effects[1])), true) THEN
					RAISE feature_not_supported USING MESSAGE = {{literal .BuiltNames}};
				END IF;
			END IF;
{{- end}}

{{/* A condition that holds if an outcome could fail for a privileged setting, and so must be tried before the vote. */}}
{{define "may set too much"}}CASE WHEN 'keelwright.shared' = ANY (settings[:][1:1])
	THEN EXISTS (SELECT FROM pg_proc p WHERE p.oid >= 16384 AND p.prosecdef AND NOT starts_with(p.proname, 'keelwright_'))
		AND EXISTS (SELECT {{template "routines that set" .}} AND EXISTS (SELECT FROM pg_show_all_settings() s WHERE s.context = 'superuser' AND strpos(lower(p.prosrc), s.name) > 0)) END{{end}}

{{/* The trials so far have had whatever Reserve has set, and the outcome will not. */}}
{{define "try without its settings"}}
		IF settings IS NOT NULL THEN
			IF EXISTS (SELECT FROM unnest(settings[:][1:1], settings[:][2:2]) AS x (name, value)
				WHERE x.name = 'keelwright.resets' OR coalesce(x.value, '') <> current_setting(x.name, true)) THEN
				PERFORM {{.Schema}}.keelwright_put_back_{{.Hash}}(settings, true);
				ignored := {{.AnnounceStep}};
				{{- template "try both outcomes" .}}
			END IF;
		END IF;
{{- end}}

{{define "put settings back"}}
		IF settings IS NOT NULL THEN
			PERFORM {{.Schema}}.keelwright_put_back_{{.Hash}}(settings, true);
		END IF;
{{- end}}

{{define "may call"}}(strpos({{.}}, s.name) > 0 OR {{.}} ~ E'\\mexecute\\M'){{end}}

{{define "settings that were made"}}FROM pg_show_all_settings() s WHERE s.source = 'session' AND s.name !~ '^transaction_(isolation|read_only|deferrable)'{{end}}

{{define "routines that set"}}FROM pg_proc p WHERE p.oid >= 16384 AND NOT starts_with(p.proname, 'keelwright_')
	AND ({{template "routine sets" .}}){{end}}
{{define "routine sets"}}p.prosrc ~* {{literal .MakesSetting}} OR p.prosqlbody::text ~ {{literal .StoresSetting}}{{end}}

{{/* A part fails by itself if its table has gone or is locked, and must not fail the batch. */}}
{{define "runs code"}}{{if .Custom}}
	RETURN true;
{{else if eq .Kind "take" "claim" "insert"}}
	BEGIN
		IF {{.Triggered}} OR {{.CallsRoutines}} THEN
			RETURN true;
		END IF;
	EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR lock_not_available THEN
		RETURN true;
	END;
{{end}}{{end}}
