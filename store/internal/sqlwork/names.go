package sqlwork

// PostgresCode is a query for the texts in a PostgreSQL database that may name a setting.
const PostgresCode = `SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_catalog.pg_policy
	UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attrdef WHERE adbin::text ~ ` + namesASetting + `
	UNION ALL SELECT pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite WHERE oid >= 16384 AND concat(ev_qual, ev_action) ~ ` + namesASetting + `
	UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_catalog.pg_constraint WHERE conbin::text ~ ` + namesASetting + `
	UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_catalog.pg_trigger WHERE tgqual::text ~ ` + namesASetting + `
	UNION ALL SELECT '''' || replace(encode(tgargs, 'escape'), chr(92) || '000', '''') FROM pg_catalog.pg_trigger WHERE tgnargs > 0
	UNION ALL SELECT typdefault FROM pg_catalog.pg_type WHERE typdefault IS NOT NULL
	UNION ALL SELECT pg_get_expr(proargdefaults, 0) FROM pg_catalog.pg_proc WHERE oid >= 16384 AND proargdefaults::text ~ ` + namesASetting + `
	UNION ALL SELECT CASE WHEN prosqlbody::text ~ ` + namesASetting + ` THEN pg_get_function_sqlbody(oid) ELSE prosrc END FROM pg_catalog.pg_proc WHERE oid >= 16384`

// NamesInCode is a query for whatever may be such a name, given those texts as the table code (text).
const NamesInCode = `SELECT found[1] FROM code, regexp_matches(text, '(?:''|(?:set|session|show)[[:space:]]+)([[:alnum:]_]+[.][[:alnum:]_.]+)', 'gi') AS found`

// namesASetting matches a stored expression that calls current_setting or set_config. To print the others would lock their tables for nothing.
const namesASetting = `':funcid (207[78]|3294) '`

// LoadExtensions makes a PostgreSQL server list their settings, which it does only once a session has used their code.
const LoadExtensions = `DO $$ DECLARE one oid; BEGIN
	FOR one IN SELECT DISTINCT ON (probin) oid FROM pg_proc WHERE oid >= 16384 AND probin IS NOT NULL AND has_function_privilege(oid, 'EXECUTE') LOOP
		BEGIN PERFORM fmgr_c_validator(one); EXCEPTION WHEN OTHERS THEN END;
	END LOOP;
END $$`
