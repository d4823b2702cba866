{{/*
The part of a pin (guards.sql) that keeps the types of a key and a counter while a part holds a row. Such a change can put any value in any row, and runs no trigger.

The table gets a check that is always true, and names those columns. When one changes its type, the server locks the table and parses the check again.
It checks an array of a domain as it parses it, and so calls this function. A statement that adds the check, as a dump's does, has its name in it, and passes.
*/}}
{{define "keep types"}}
IF to_regtype({{literal .Schema}} || '.{{.Name}}_types') IS NULL THEN
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}_may_alter() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = {{.SearchPath}}, pg_temp AS ${{.Name}}$
BEGIN
	IF strpos(current_query(), '{{.Name}}_types') > 0 OR to_regclass('keelwright_held') IS NULL OR NOT EXISTS (SELECT FROM pg_locks -- a copy of the table may have the check too
		WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND relation = to_regclass({{literal .Effect.Table}})) THEN
		RETURN true;
	ELSIF current_setting('transaction_isolation') <> 'read committed' THEN
		RAISE object_in_use USING MESSAGE = 'Keelwright may hold rows of ' || {{literal .Effect.Label}} || ' that this snapshot does not show: change the type at READ COMMITTED';
	ELSIF EXISTS (SELECT FROM {{template "held uses" .Effect}}) THEN
		RAISE lock_not_available USING MESSAGE = 'a row of ' || {{literal .Effect.Label}} || ' is held by a Keelwright transaction just now, ' ||
			'so the type of its key or its counter cannot be changed: do that under keelwright pause';
	END IF;
	RETURN true;
END ${{.Name}}$;
CREATE DOMAIN {{.Schema}}.{{.Name}}_types AS int CHECK ({{.Schema}}.{{.Name}}_may_alter());
END IF;
{{.NextStep}}{{.MayWait}}
DECLARE
	one record; -- only tables with rows get it, since a partition must have its parent's checks before it is attached
BEGIN
	FOR one IN SELECT oid::regclass AS relation, relhassubclass FROM {{.Effect.Tree}} AS tree JOIN pg_class ON oid = relid
		WHERE relkind = 'r' AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relid AND conname = '{{.Name}}') LIMIT 1
	LOOP
		EXECUTE 'ALTER TABLE ' || one.relation || ${{.Name}}$ ADD CONSTRAINT {{.Name}} CHECK (true OR num_nulls({{range .Effect.Key}}{{.Column}}, {{end}}
			{{- if eq .Effect.Kind "take"}}{{.Effect.Column}}, {{end}}'{0}'::{{.Schema}}.{{.Name}}_types[]) = 0) NOT VALID ${{.Name}}$ || CASE WHEN one.relhassubclass THEN 'NO INHERIT' ELSE '' END;
		PERFORM set_config('keelwright.again', 'on', true);
	END LOOP;
END;
{{end}}
