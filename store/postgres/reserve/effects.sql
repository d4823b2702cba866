{{/*
The statements for each kind of declaration, as Go templates whose data is an effect. They become part of
keelwright_step in batch.sql, and use its variables. A kind has a template for each step in which it has work:

	reserve, confirm, cancel   make the change for all the parts, or raise an error
	references                 after a row is inserted or tried, raises an error if it refers to one that another part holds
	explain                    after a failed reserve, adds to reasons the parts that could not succeed even alone
*/}}

{{/* A row for each use of the effect by the parts of this step, and by all that are held. The arguments are in u. */}}
{{define "uses"}}(SELECT x.part, jsonb_array_elements(x.effect -> {{literal .Name}}) AS u FROM (SELECT unnest(parts) AS part, unnest(effects) AS effect) AS x) AS uses{{end}}
{{define "held uses"}}(SELECT h.part, jsonb_array_elements(h.effects -> {{literal .Name}}) AS u FROM keelwright_held h) AS uses{{end}}

{{define "columns"}}{{range $i, $v := .Values}}{{if $i}}, {{end}}{{.Column}}{{end}}{{end}}
{{define "values"}}{{range $i, $v := .Values}}{{if $i}}, {{end}}{{.SQL}}{{end}}{{end}}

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
	taken AS (UPDATE {{.Table}} t SET {{.Column}} = t.{{.Column}} - w.amount FROM w WHERE {{template "matches" .}} AND t.{{.Column}} >= w.minimum + w.amount RETURNING 1)
	SELECT (SELECT count(*) FROM w) = (SELECT count(*) FROM taken) INTO ok;
	IF NOT ok THEN
		RAISE lock_not_available USING MESSAGE = {{literal .Label}} || ' was changed by another transaction';
	END IF;
{{end}}

{{define "positions"}}{{range $i, $v := .Key}}{{if $i}}, {{end}}{{position $i}}{{end}}{{end}}

{{define "take cancel"}}
	UPDATE {{.Table}} t SET {{.Column}} = t.{{.Column}} + w.amount
	FROM (SELECT {{template "key" .}}, {{template "amount" .}} FROM {{template "uses" .}} GROUP BY {{template "positions" .}}) AS w WHERE {{template "matches" .}};
{{end}}

{{define "take explain"}}
	WITH w AS (SELECT {{template "key" .}}, uses.part, {{template "amount" .}}, {{template "minimum" .}} FROM {{template "uses" .}} GROUP BY {{template "positions" .}}, uses.part),
	held AS MATERIALIZED (SELECT {{template "key" .}}, {{template "amount" .}} FROM {{template "held uses" .}} GROUP BY {{template "positions" .}}),
	short AS MATERIALIZED (SELECT w.part, {{template "which" .}} AS which, t.ctid IS NULL AS missing, w.minimum + w.amount - t.{{.Column}} AS lacking,
			(SELECT held.amount FROM held WHERE {{template "matches held" .}}) AS held
		FROM w LEFT JOIN {{.Table}} t ON {{template "matches" .}} WHERE (t.{{.Column}} >= w.minimum + w.amount) IS NOT TRUE)
	{{template "add reasons"}} FROM (SELECT s.part,
		CASE WHEN s.lacking <= s.held THEN 'conflict' ELSE 'declined' END AS verdict,
		s.which || CASE WHEN s.missing THEN ' does not exist' WHEN s.lacking <= s.held THEN ' is held by others just now' ELSE ' is sold out' END AS why
		FROM short s) AS r;
{{end}}

{{define "claim reserve"}}
	INSERT INTO {{.Table}} ({{template "columns" .}}{{with .Column}}, {{.}}{{end}}) SELECT {{template "values" .}}{{if .Column}}, false{{end}} FROM {{template "uses" .}};
{{end}}

{{define "claim confirm"}}{{if .Column}}
	UPDATE {{.Table}} t SET {{.Column}} = true FROM (SELECT {{template "key" .}} FROM {{template "uses" .}}) AS w WHERE {{template "matches" .}};
{{end}}{{end}}

{{define "claim cancel"}}
	DELETE FROM {{.Table}} t USING (SELECT {{template "key" .}} FROM {{template "uses" .}}) AS w WHERE {{template "matches" .}};
{{end}}

{{define "claim explain"}}
	WITH held AS MATERIALIZED (SELECT {{template "key" .}} FROM {{template "held uses" .}}),
	taken AS MATERIALIZED (SELECT w.part, {{template "which" .}} AS which, EXISTS (SELECT FROM held WHERE {{template "matches held" .}}) AS held
		FROM (SELECT uses.part, {{template "key" .}} FROM {{template "uses" .}}) AS w JOIN {{.Table}} t ON {{template "matches" .}})
	{{template "add reasons"}} FROM (SELECT s.part,
		CASE WHEN s.held THEN 'conflict' ELSE 'declined' END AS verdict,
		s.which || CASE WHEN s.held THEN ' is held by another just now' ELSE ' is taken' END AS why FROM taken s) AS r;
{{end}}

{{/* Assigning to variables of the columns' types makes the same checks as the insert will. */}}
{{define "insert reserve"}}{{if not .Rehearse}}
	DECLARE
		{{- range $i, $v := .Values}}
		v{{$i}} {{.Type}};
		{{- end}}
	BEGIN
		FOR {{range $i, $v := .Values}}{{if $i}}, {{end}}v{{$i}}{{end}} IN SELECT {{template "values" .}} FROM {{template "uses" .}} LOOP
		END LOOP;
	END;
{{end}}{{end}}

{{define "insert confirm"}}
	INSERT INTO {{.Table}} ({{template "columns" .}}) SELECT {{template "values" .}} FROM {{template "uses" .}};
{{end}}

{{define "custom reserve"}}{{template "run" .Run .Custom.Reserve .Custom.Declined}}{{end}}
{{define "custom confirm"}}{{template "run" .Run .Custom.Confirm ""}}{{end}}
{{define "custom cancel"}}{{template "run" .Run .Custom.Cancel ""}}{{end}}

{{define "run"}}{{if .SQL}}
	FOR one IN SELECT * FROM {{template "uses" .Effect}} LOOP
		running := one.part;
		running_since := clock_timestamp();
		EXECUTE {{literal .SQL}}{{range $i, $v := .Effect.Values}}{{if $i}},{{else}} USING{{end}} (one.u ->> {{$i}})::{{.BaseType}}{{end}};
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
		hash_record_extended(ROW({{literal $.Label}}::text{{range .}}, {{literal .Column}}::text, {{.Stored}}{{end}}), 0) AS key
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

{{/* The insert has locked the rows that it refers to, so none of them can be cancelled between it and this check. */}}
{{define "references"}}{{range .References}}
	IF EXISTS (WITH w AS MATERIALIZED (SELECT uses.part, {{template "key" .Claim}} FROM {{template "held uses" .Claim}}),
		ours AS MATERIALIZED (SELECT uses.part{{range $i, $v := .Values}}, {{.Stored}} AS k{{$i}}{{end}} FROM {{template "uses" $}})
		SELECT FROM w JOIN {{.Claim.Table}} t ON {{template "matches" .Claim}}
		JOIN ours ON ours.part <> w.part{{range $i, $v := .Values}} AND t.{{.Column}} = ours.k{{$i}}{{end}}) THEN
		RAISE lock_not_available USING MESSAGE = {{literal $.Label}} || ' refers to a row of ' || {{literal .Claim.Label}} || ' that is held by another just now';
	END IF;
{{end}}{{end}}
