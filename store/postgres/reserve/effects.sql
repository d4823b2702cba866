{{/*
The statements for each kind of declaration, as Go templates whose data is an effect. They become part of
keelwright_step in batch.sql, and use its variables. A kind has a template for each step in which it has work:

	normalize                  puts the arguments in their normal form, and adds the session's settings to the part
	reserve, confirm, cancel   make the change for all the parts, or raise an error
	references                 after a row is taken from, inserted or tried, raises an error if that rests on a row which another part holds
	doubt                      notes if the locks may not keep apart all rows that collide
	trial                      makes the change that a commit would, to be undone
	beside                     inserts the rows of every held part, to be undone
	explain                    after a failed reserve, adds to reasons the parts that could not succeed even alone
*/}}

{{/* A row for each use of the effect by the parts of this step, and by all that are held. The arguments are in u. */}}
{{define "uses"}}(SELECT x.part, jsonb_array_elements(x.effect -> {{literal .Name}}) AS u FROM (SELECT unnest(parts) AS part, unnest(effects) AS effect) AS x) AS uses{{end}}
{{define "held uses"}}(SELECT h.part, jsonb_array_elements(h.effects -> {{literal .Name}}) AS u FROM keelwright_held h) AS uses{{end}}

{{define "columns"}}{{range $i, $v := .Values}}{{if $i}}, {{end}}{{.Column}}{{end}}{{end}}
{{define "values"}}{{range $i, $v := .Values}}{{if $i}}, {{end}}{{.SQL}}{{end}}{{end}}

{{define "arguments"}}uses.part{{range $i, $v := .Values}}, {{.SQL}} AS a{{$i}}{{end}}{{end}}

{{define "normalize"}}{{if .Sensitive}}
	effects := ARRAY(SELECT CASE WHEN x.effect ? {{literal .Name}} THEN x.effect || settings || jsonb_build_object({{literal .Name}}, (
			SELECT jsonb_agg({{range .Values}}{{if .Normal}}jsonb_set({{end}}{{end}}u{{range $i, $v := .Values}}{{with .Normal}}, '{ {{- $i -}} }', {{.}}){{end}}{{end}} ORDER BY uses.n)
			FROM jsonb_array_elements(x.effect -> {{literal .Name}}) WITH ORDINALITY AS uses (u, n))) ELSE x.effect END
		FROM unnest(effects) WITH ORDINALITY AS x (effect, n) ORDER BY x.n);
{{end}}{{end}}

{{/* These select a key as k0, k1 and so on, and match them with the row t, and with the row held. */}}
{{define "key"}}{{range $i, $v := .Key}}{{if $i}}, {{end}}{{if eq $.Kind "claim"}}{{.Stored}}{{else}}{{.SQL}}{{end}} AS k{{$i}}{{end}}{{end}}
{{define "matches"}}{{range $i, $v := .Key}}{{if $i}} AND {{end}}t.{{.Column}} = w.k{{$i}}{{end}}{{end}}
{{define "matches held"}}{{range $i, $v := .Key}}{{if $i}} AND {{end}}held.k{{$i}} = w.k{{$i}}{{end}}{{end}}
{{define "which"}}{{literal .Label}} || ' (' || concat_ws(', ', {{range $i, $v := .Key}}{{if $i}}, {{end}}w.k{{$i}}{{end}}) || ')'{{end}}

{{define "add reasons"}}SELECT reasons || coalesce(jsonb_agg(jsonb_build_object('part', r.part, 'is', r.verdict, 'why', r.why)), '[]') INTO reasons{{end}}

{{/* A take's arguments are the key, the amount and the minimum. A hot row is updated once for the whole batch. */}}
{{define "amount"}}sum((u ->> {{len .Key}})::bigint)::bigint AS amount{{end}}
{{define "minimum"}}max((u ->> -1)::bigint) AS minimum{{end}}

{{define "take reserve"}}
	WITH w AS MATERIALIZED (SELECT {{template "key" .}}, {{template "amount" .}}, {{template "minimum" .}} FROM {{template "uses" .}} GROUP BY {{template "positions" .}}),
	taken AS (UPDATE {{.Rows}} t SET {{.Column}} = t.{{.Column}} - w.amount FROM w WHERE {{template "matches" .}} AND t.{{.Column}} >= w.minimum + w.amount RETURNING 1)
	SELECT (SELECT count(*) FROM w) = (SELECT count(*) FROM taken) INTO ok;
	IF NOT ok THEN
		RAISE lock_not_available USING MESSAGE = {{literal .Label}} || ' was changed by another transaction';
	END IF;
{{end}}

{{define "positions"}}{{range $i, $v := .Key}}{{if $i}}, {{end}}{{position $i}}{{end}}{{end}}

{{define "take cancel"}}
	UPDATE {{.Rows}} t SET {{.Column}} = t.{{.Column}} + w.amount
	FROM (SELECT {{template "key" .}}, {{template "amount" .}} FROM {{template "uses" .}} GROUP BY {{template "positions" .}}) AS w WHERE {{template "matches" .}};
{{end}}

{{define "take explain"}}
	WITH w AS (SELECT {{template "key" .}}, uses.part, {{template "amount" .}}, {{template "minimum" .}} FROM {{template "uses" .}} GROUP BY {{template "positions" .}}, uses.part),
	held AS MATERIALIZED (SELECT {{template "key" .}}, {{template "amount" .}} FROM {{template "held uses" .}} GROUP BY {{template "positions" .}}),
	short AS MATERIALIZED (SELECT w.part, {{template "which" .}} AS which, t.ctid IS NULL AS missing, w.minimum + w.amount - t.{{.Column}} AS lacking,
			(SELECT held.amount FROM held WHERE {{template "matches held" .}}) AS held
		FROM w LEFT JOIN {{.Rows}} t ON {{template "matches" .}} WHERE (t.{{.Column}} >= w.minimum + w.amount) IS NOT TRUE)
	{{template "add reasons"}} FROM (SELECT s.part,
		CASE WHEN s.lacking <= s.held THEN 'conflict' ELSE 'declined' END AS verdict,
		s.which || CASE WHEN s.missing THEN ' does not exist' WHEN s.lacking <= s.held THEN ' is held by others just now' ELSE ' is sold out' END AS why
		FROM short s) AS r;
{{end}}

{{/* Counts the rows that have the keys of the uses. */}}
{{define "claimed"}}(SELECT count(*) FROM (SELECT {{template "key" .}} FROM {{template "uses" .}}) AS w JOIN {{.Rows}} t ON {{template "matches" .}}){{end}}

{{/* An outcome finds the row by the key that was given. So that must lead to this row, and a delete must remove it. */}}
{{define "claim reserve"}}
	changed := {{template "claimed" .}};
	INSERT INTO {{.Table}} ({{template "columns" .}}{{with .Column}}, {{.}}{{end}}) SELECT {{template "values" .}}{{if .Column}}, false{{end}} FROM {{template "uses" .}};
	IF {{template "claimed" .}} - changed <> (SELECT count(*) FROM {{template "uses" .}}) THEN
		RAISE data_exception USING MESSAGE = {{literal .Label}} || ' did not store the key as it was given, so no outcome could find the row';
	END IF;
	{{- if .Keeps}}
	BEGIN
		{{- template "claim cancel" .}}
		RAISE SQLSTATE 'KW002'; -- undoes the delete
	EXCEPTION WHEN SQLSTATE 'KW002' OR foreign_key_violation THEN -- a trigger's row may refer to it
	END;
	{{- end}}
{{end}}

{{define "claim trial"}}{{template "claim confirm" .}}{{end}}

{{define "claim confirm"}}{{if .Column}}
	UPDATE {{.Rows}} t SET {{.Column}} = true FROM (SELECT {{template "key" .}} FROM {{template "uses" .}}) AS w WHERE {{template "matches" .}};
	IF EXISTS (SELECT FROM (SELECT {{template "key" .}} FROM {{template "uses" .}}) AS w JOIN {{.Rows}} t ON {{template "matches" .}} WHERE t.{{.Column}} IS NOT TRUE) THEN
		RAISE data_exception USING MESSAGE = 'a rule, a trigger or a policy of ' || {{literal .Label}} || ' keeps a claimed row from being confirmed';
	END IF;
{{end}}{{end}}

{{define "claim cancel"}}
	DELETE FROM {{.Rows}} t USING (SELECT {{template "key" .}} FROM {{template "uses" .}}) AS w WHERE {{template "matches" .}};
	IF {{template "claimed" .}} > 0 THEN
		RAISE data_exception USING MESSAGE = 'a rule, a trigger or a policy of ' || {{literal .Label}} || ' keeps an abort from deleting a claimed row';
	END IF;
{{end}}

{{define "claim explain"}}
	WITH held AS MATERIALIZED (SELECT {{template "key" .}} FROM {{template "held uses" .}}),
	taken AS MATERIALIZED (SELECT w.part, {{template "which" .}} AS which, EXISTS (SELECT FROM held WHERE {{template "matches held" .}}) AS held
		FROM (SELECT uses.part, {{template "key" .}} FROM {{template "uses" .}}) AS w JOIN {{.Rows}} t ON {{template "matches" .}})
	{{template "add reasons"}} FROM (SELECT s.part,
		CASE WHEN s.held THEN 'conflict' ELSE 'declined' END AS verdict,
		s.which || CASE WHEN s.held THEN ' is held by another just now' ELSE ' is taken' END AS why FROM taken s) AS r;
{{end}}

{{/* Assigning to variables of the full types makes the same checks as an insert does. A cast would cut a value that is too long. */}}
{{define "check types"}}{{if .Values}}
	FOR one IN SELECT {{template "arguments" .}} FROM {{template "uses" .}} LOOP
		DECLARE
			{{- range $i, $v := .Values}}
			v{{$i}} {{.Type}} := one.a{{$i}};
			{{- end}}
		BEGIN
		END;
	END LOOP;
{{end}}{{end}}

{{define "insert reserve"}}{{if not .Guarded}}{{template "check types" .}}{{end}}{{end}}

{{define "doubt"}}{{if .Contested}}
	doubtful := doubtful OR {{if .Doubtful}}true{{else}}{{.Reshaped}}{{end}};
{{end}}{{end}}

{{/* Counts the rows that have the values which the uses have locked. */}}
{{define "locked"}}0{{range .Locks}} + (SELECT count(*) FROM (SELECT DISTINCT {{range $i, $v := .}}{{if $i}}, {{end}}{{.Stored}} AS k{{$i}}{{end}} FROM {{template "uses" $}}) AS w
	JOIN {{$.Rows}} t ON {{range $i, $v := .}}{{if $i}} AND {{end}}t.{{.Column}} = w.k{{$i}}{{end}}){{end}}{{end}}

{{/*
The rows of a batch are tried together. If one part's refers to another's, the error has the parts tried one by one.
If a trigger changes a value that is locked, the lock is not on what the commit will store.
*/}}
{{define "insert trial"}}
	{{- range .Parents}}
	IF EXISTS (WITH ours AS MATERIALIZED (SELECT uses.part{{range $i, $v := .From}}, {{.Stored}} AS k{{$i}}{{end}} FROM {{template "uses" $}}),
		theirs AS MATERIALIZED (SELECT uses.part{{range $i, $v := .To}}, {{.Stored}} AS k{{$i}}{{end}} FROM {{template "uses" .Insert}})
		SELECT FROM ours JOIN theirs ON ours.part <> theirs.part{{range $i, $v := .From}} AND ours.k{{$i}} = theirs.k{{$i}}{{end}}) THEN
		RAISE lock_not_available;
	END IF;
	{{- end}}
	IF {{.Guarded}} OR doubtful THEN
		{{- if .Rewrites}}
		changed := {{template "locked" .}};
		{{- end}}
		{{- template "insert confirm" .}}
		{{- if .Rewrites}}
		doubtful := doubtful OR {{template "locked" .}} - changed <> 0{{range .Locks}}
			+ (SELECT count(*) FROM {{template "uses" $}} WHERE {{range $i, $v := .}}{{if $i}} AND {{end}}{{.SQL}} IS NOT NULL{{end}}){{end}}
			{{- range .Locks}} OR EXISTS (SELECT FROM {{template "uses" $}} WHERE {{range $i, $v := .}}{{if $i}} OR {{end}}{{.SQL}} IS NULL{{end}}){{end}};
		{{- end}}
		{{- template "references" .}}
	END IF;
{{end}}

{{define "insert beside"}}
	INSERT INTO {{.Table}} ({{template "columns" .}}) SELECT {{template "values" .}} FROM {{template "held uses" .}};
{{end}}

{{define "insert confirm"}}
	INSERT INTO {{.Table}} ({{template "columns" .}}) SELECT {{template "values" .}} FROM {{template "uses" .}};
{{end}}

{{define "custom reserve"}}{{template "check types" .}}{{template "run" .Run .Custom.Reserve .Custom.Declined}}{{end}}
{{define "custom confirm"}}{{template "run" .Run .Custom.Confirm ""}}{{end}}
{{define "custom cancel"}}{{template "run" .Run .Custom.Cancel ""}}{{end}}

{{/* In a batch, currval could give another part's value. It fails instead, and the parts are then run one by one. */}}
{{define "run"}}{{if .SQL}}
	FOR one IN SELECT {{template "arguments" .Effect}} FROM {{template "uses" .Effect}} LOOP
		IF cardinality(parts) > 1 THEN
			DISCARD SEQUENCES;
		END IF;
		running := one.part;
		running_since := clock_timestamp();
		EXECUTE {{literal .SQL}}{{range $i, $v := .Effect.Values}}{{if $i}},{{else}} USING{{end}} one.a{{$i}}::{{.Type}}{{end}};
		{{- with .Declined}}
		GET DIAGNOSTICS changed = ROW_COUNT;
		IF changed = 0 THEN
			RAISE raise_exception USING MESSAGE = {{literal .}};
		END IF;
		{{- end}}
	END LOOP;
	running := NULL;
{{end}}{{end}}

{{/* The claim of an idempotency key or a result. Its lock passes from the work to the part. The arguments are in work.go. */}}
{{define "keep reserve"}}
	FOR one IN SELECT DISTINCT uses.part, decode(u ->> 2, 'hex') AS name, (u ->> 3)::bigint AS key FROM {{template "uses" .}} LOOP
		UPDATE keelwright_locks l SET part = one.part, since = NULL WHERE l.key = one.key AND l.part = one.name;
		IF NOT FOUND THEN
			RAISE lock_not_available USING MESSAGE = 'the work has lost the claim of its key';
		END IF;
	END LOOP;
{{end}}

{{define "keep confirm"}}
	INSERT INTO keelwright_claim (k, value) SELECT decode(u ->> 0, 'hex'), decode(u ->> 1, 'hex') FROM {{template "uses" .}} ON CONFLICT DO NOTHING;
{{end}}

{{/*
Any kind may have locks. A lock's key is a hash, which is the same for values that the column's type holds to be
equal. Two different values could share one, which would only cost a retry. A key with a null in it is never a duplicate.
*/}}
{{define "lock keys"}}(
	{{- range $i, $key := .Locks}}{{if $i}} UNION {{end}}SELECT DISTINCT uses.part,
		hash_record_extended(ROW({{literal $.Scope}}::text{{range .}}, {{literal .Column}}::text, {{.Stored}}{{end}}), 0) AS key
		FROM {{template "uses" $}} WHERE {{range $j, $v := .}}{{if $j}} AND {{end}}{{.SQL}} IS NOT NULL{{end}}
	{{- end}}) AS w
{{- end}}

{{define "locks"}}{{if .Locks}}
	INSERT INTO keelwright_locks (key, part) SELECT w.key, w.part FROM {{template "lock keys" .}};
{{end}}{{end}}

{{define "explain locks"}}{{if .Locks}}
	{{template "add reasons"}} FROM (SELECT w.part, 'conflict' AS verdict, {{literal .Label}} || ' is held by another just now' AS why
		FROM {{template "lock keys" .}} WHERE EXISTS (SELECT FROM keelwright_locks l WHERE l.key = w.key OFFSET 0)) AS r;
{{end}}{{end}}

{{/*
The statement has locked the rows that it relies on, so none of them can be cancelled between it and this check.
A foreign key that was added after Open has no statement of its own, so its columns are compared as JSON.
*/}}
{{define "references"}}{{with .Undeclared}}
	IF names && {{literals .}} THEN
		RAISE lock_not_available USING MESSAGE = {{literal $.Label}} || ' may need a row that a replica with other declarations has claimed just now';
	END IF;
{{end}}{{range .Claims}}
	FOR one IN SELECT con.conkey, con.confkey, con.conrelid, con.confrelid FROM pg_constraint con
		WHERE con.conrelid = {{literal $.Table}}::regclass AND con.contype = 'f' AND con.conname <> ALL ({{literals $.ForeignKeys}})
		AND con.confrelid = {{literal .Table}}::regclass
	LOOP
		IF EXISTS (WITH w AS MATERIALIZED (SELECT uses.part, {{template "key" .}} FROM {{template "held uses" .}}),
			pairs AS MATERIALIZED (SELECT f.attname::text AS ours, t.attname::text AS theirs FROM unnest(one.conkey, one.confkey) AS k (f, t)
				JOIN pg_attribute f ON f.attrelid = one.conrelid AND f.attnum = k.f JOIN pg_attribute t ON t.attrelid = one.confrelid AND t.attnum = k.t),
			theirs AS MATERIALIZED (SELECT w.part, (SELECT jsonb_object_agg(pairs.ours, to_jsonb(t.*) -> pairs.theirs) FROM pairs) AS fields
				FROM w JOIN {{.Rows}} t ON {{template "matches" .}}),
			ours AS MATERIALIZED (SELECT uses.part, (SELECT to_jsonb(v.*) FROM (SELECT {{range $i, $v := $.Values}}{{if $i}}, {{end}}{{.Stored}} AS {{.Column}}{{end}}) AS v) AS fields
				FROM {{template "uses" $}})
			SELECT FROM theirs JOIN ours ON ours.part <> theirs.part AND ours.fields @> theirs.fields) THEN
			RAISE lock_not_available USING MESSAGE = {{literal $.Label}} || ' needs a row of ' || {{literal .Label}} || ' that is held by another just now';
		END IF;
	END LOOP;
{{end}}{{range .References}}
	IF EXISTS (WITH w AS MATERIALIZED (SELECT uses.part, {{template "key" .Claim}} FROM {{template "held uses" .Claim}}),
		ours AS MATERIALIZED (SELECT uses.part{{range $i, $v := .Values}}, {{.Stored}} AS k{{$i}}{{end}} FROM {{template "uses" $}})
		SELECT FROM w JOIN {{.Claim.Rows}} t ON {{template "matches" .Claim}}
		JOIN ours ON ours.part <> w.part{{range $i, $v := .Values}} AND t.{{.Column}} = ours.k{{$i}}{{end}}) THEN
		RAISE lock_not_available USING MESSAGE = {{literal $.Label}} || ' needs a row of ' || {{literal .Claim.Label}} || ' that is held by another just now';
	END IF;
{{end}}{{end}}
