{{/* The definition of one guard (guard.go), as a Go template. */}}

{{/* What "lock keys" in effects.sql gives for a row of the table. A key with a null in it has no lock. */}}
{{define "locks of row"}}array_remove(ARRAY[
	{{- range $i, $key := .Keys}}{{if $i}}, {{end}}CASE WHEN num_nulls({{range $j, $v := .}}{{if $j}}, {{end}}line.{{.Column}}{{end}}) = 0
		THEN hash_record_extended(ROW({{literal $.Effect.Scope}}::text{{range .}}, {{literal .Column}}::text, line.{{.Column}}{{end}}), 0) END
	{{- end}}], NULL)
{{- end}}

{{- if .Keys}}
{{/*
The application writes its row and then tries the key's lock. A batch takes the lock and then tries its row. Each try is an insert
into a unique index, which waits for a transaction in progress and ignores snapshots. So one of the two meets the other, at any isolation level.
*/}}
CREATE OR REPLACE FUNCTION {{.Schema}}.{{.Name}}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${{.Name}}$
DECLARE
	line record := NEW;
	keys bigint[];
BEGIN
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
WHEN SQLSTATE 'KW002' OR undefined_column OR undefined_table OR undefined_function THEN -- a guard that is out of date must not stop the application
	RETURN NULL;
WHEN unique_violation THEN
	-- The batches of earlier releases do not say that they are batches, but they have the store's lock.
	IF EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND objsubid = 2 AND objid = 0
		AND classid = to_regclass({{literal .Schema}} || '.keelwright_held')) THEN
		RETURN NULL;
	END IF;
	RAISE lock_not_available USING MESSAGE = 'a row of ' || {{literal .Effect.Label}} || ' with this key is held by a Keelwright transaction just now';
END ${{.Name}}$;

CREATE TRIGGER {{.Name}} AFTER INSERT OR UPDATE ON {{.Effect.Table}} FOR EACH ROW
WHEN (current_setting('keelwright.batch_of', true) IS DISTINCT FROM {{literal .Schema}}) EXECUTE FUNCTION {{.Schema}}.{{.Name}}();

{{- else}}
{{/*
A row here refers to the parent in place of the held one. It goes with its part's lock, whichever release finishes the part.
The table is still there if the application has dropped the parent's key with CASCADE, and may then have rows that refer to nothing.
*/}}
CREATE TABLE IF NOT EXISTS {{.Schema}}.{{.Name}} (lock bigint NOT NULL REFERENCES {{.Schema}}.keelwright_locks ON DELETE CASCADE
	{{- range $i, $v := .From}}, k{{$i}} {{.Type}}{{.Collate}}{{end}}) WITH (vacuum_truncate = false);
CREATE INDEX IF NOT EXISTS {{.Name}}_lock ON {{.Schema}}.{{.Name}} (lock);
ALTER TABLE {{.Schema}}.{{.Name}} REPLICA IDENTITY FULL, -- or a publication of all tables would forbid its deletes
ADD CONSTRAINT {{.Name}} FOREIGN KEY ({{range $i, $v := .From}}{{if $i}}, {{end}}k{{$i}}{{end}})
REFERENCES {{.Parent}} ({{range $i, $to := .To}}{{if $i}}, {{end}}{{.}}{{end}}) NOT VALID;
{{- end}}
