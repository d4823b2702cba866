{{/*
The routines that keep one part's settings from the others. They become part of batch.sql.

A batch is one transaction, in which a local setting lasts to the end. The server cannot list custom settings such as app.clerk, so nothing
shows that one has been made. So if the application has any code that may make one, and a batch may run code, its parts go one by one, and
RESET ALL follows each. That needs no names. It also undoes what the batch and the session had set, which is therefore noted, and put back.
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
BEGIN
	RETURN ARRAY(SELECT ARRAY[name, current_setting(name)] FROM unnest('{session_authorization, role, keelwright.batch_of, keelwright.locked}'::text[] || ARRAY(
		SELECT s.name FROM pg_show_all_settings() s WHERE s.source = 'session' AND s.name !~ '^transaction_(isolation|read_only|deferrable)'
			AND (s.context = 'user' OR current_setting('is_superuser')::bool)
		UNION SELECT (regexp_matches(p.prosrc, {{literal .NamesSetting}}, 'gi'))[1] {{template "routines that set" .}})) AS name
		WHERE current_setting(name, true) IS NOT NULL);
END {{.Quote}};

{{/* Only the session's own settings are put back for good. It sets nothing that is as it was, since that may need a privilege. */}}
CREATE FUNCTION {{.Schema}}.keelwright_put_back_{{.Hash}}(settings text[], is_local boolean) RETURNS void LANGUAGE plpgsql AS {{.Quote}}
DECLARE
	one text[];
BEGIN
	RESET ALL;
	FOREACH one SLICE 1 IN ARRAY settings LOOP
		IF one[1] = 'role' OR one[2] <> current_setting(one[1]) THEN -- a local role may mask another for the session
			PERFORM set_config(one[1], one[2], one[1] NOT IN ('session_authorization', 'role')
				AND (is_local OR one[1] IN ('statement_timeout', 'client_connection_check_interval', 'transaction_timeout')));
		END IF;
	END LOOP;
END {{.Quote}};
{{end}}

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
