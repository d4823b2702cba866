{{/*
The routines that keep one part's settings from the others. They become part of batch.sql.

A batch is one transaction, in which a local setting lasts to the end. The server cannot list custom settings such as app.clerk, so nothing
shows that one has been made. So if the application has any code that may make one, and a batch may run code, its parts go one by one, and
the settings are put back after each: the server's own, and each custom one that any code names, to make it or to read it.
Only if code also reads a name that it builds, or makes a setting that our role may not, does that take RESET ALL,
which loses any setting of the session's that no code names.
*/}}
{{define "routines for settings"}}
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

{{/* A pooler or a login trigger may have made settings for the session. The role comes after its user, which resets it. */}}
CREATE FUNCTION {{.Schema}}.keelwright_settings_{{.Hash}}() RETURNS text[] LANGUAGE plpgsql AS {{.Quote}}
DECLARE
	code text[] := ARRAY(SELECT p.prosrc FROM pg_proc p WHERE p.oid >= 16384 AND NOT starts_with(p.proname, 'keelwright_'))
		{{- range .Effects}}{{with .Custom}} || ARRAY[{{literal .Reserve}}, {{literal .Confirm}}, {{literal .Cancel}}]{{end}}{{end}};
	bodies text[] := ARRAY(SELECT prosqlbody::text FROM pg_proc WHERE oid >= 16384 AND prosqlbody IS NOT NULL);
	trees text[] := ARRAY({{.StoredExpressions}}) || bodies;
	one text;
	settings text[] := '{}';
BEGIN
	FOREACH one IN ARRAY '{session_authorization, role, keelwright.batch_of, keelwright.locked}'::text[] || ARRAY(
		SELECT s.name {{template "settings that were made"}}
		UNION SELECT (regexp_matches(source, {{literal .NamesSetting}}, 'gi'))[1] FROM unnest(code) AS source
		UNION SELECT (SELECT string_agg(chr(byte::int), '') FROM string_to_table(bytes[1], ' ') AS byte)
			FROM unnest(trees) AS tree, regexp_matches(tree, {{literal .StoresName}}, 'g') AS bytes
		UNION SELECT 'keelwright.resets' WHERE EXISTS (SELECT FROM unnest(code) AS source WHERE source ~* {{literal .ReadsBuiltName}})
			OR EXISTS (SELECT FROM unnest(bodies) AS tree WHERE tree ~ {{literal .StoresBuiltRead}})
			OR EXISTS (SELECT FROM unnest(trees) AS tree WHERE tree ~ {{literal .StoresBuiltRead}})
			AND (EXISTS (SELECT FROM unnest(code) AS source WHERE source ~* {{literal .SetsBuiltName}})
				OR EXISTS (SELECT FROM unnest(trees) AS tree WHERE tree ~ {{literal .StoresBuiltSet}})))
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
	END IF;
	PERFORM {{.Schema}}.keelwright_put_back_{{.Hash}}(settings || ARRAY[['keelwright.resets', NULL]], is_local);
END {{.Quote}};
{{end}}

{{define "settings that were made"}}FROM pg_show_all_settings() s WHERE s.source = 'session' AND s.name !~ '^transaction_(isolation|read_only|deferrable)'{{end}}

{{define "routines that set"}}FROM pg_proc p WHERE p.oid >= 16384 AND NOT starts_with(p.proname, 'keelwright_')
	AND (p.prosrc ~* {{literal .MakesSetting}} OR p.prosqlbody::text ~ {{literal .StoresSetting}}){{end}}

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
