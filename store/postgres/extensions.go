package postgres

import "github.com/keelwright/keelwright/store/internal/sqlwork"

// A function in C can make, read or reset a setting, or run SQL that does, and leave no trace. So the store refuses what may reach one,
// as it does other code that it cannot read, unless the function or its extension is marked as trusted, or is known.
//
// An extension's types bring casts, comparisons and the like, which would count for every statement, and names such as = and max,
// which the server has too. Its presence alone must refuse nothing. So all of that is taken as one piece of code, which is reached
// by naming one of the types, or by using something that depends on one, such as a table.

const (
	// knownExtensions run no SQL of their caller's, and leave a session no setting that the server does not list.
	knownExtensions = `'{bloom, btree_gin, btree_gist, citext, cube, dict_int, dict_xsyn, earthdistance, file_fdw, fuzzystrmatch, hstore,
		insert_username, intarray, isn, lo, ltree, moddatetime, pg_buffercache, pg_stat_statements, pg_trgm, pgcrypto, pgstattuple, plpgsql,
		postgis, postgres_fdw, seg, sslinfo, tsm_system_rows, tsm_system_time, unaccent, uuid-ossp, vector}'::name[]`

	// members lists what belongs to each extension.
	members = `(SELECT classid, objid, refobjid, extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
		WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e') AS member (classid, objid, extension, extname)`

	// inC is a condition on pg_proc. The language "internal" gives another name to one of the server's own functions, such as set_config.
	// The server makes those itself for aggregates and ranges. The first argument of crosstab is read as that of EXECUTE is.
	inC = `(prolang IN (12, 13) AND prokind <> 'a' AND prosrc !~ '^(multi)?range_constructor[0-9]$'
		AND pg_proc.oid NOT IN (SELECT objid FROM ` + members + ` WHERE classid = 'pg_proc'::regclass AND (extname = ANY (` + knownExtensions + `)
			OR extension IN (SELECT objoid FROM pg_description WHERE classoid = 'pg_extension'::regclass AND strpos(description, '` + sqlwork.Trusted + `') > 0)))
		AND NOT (probin IS NOT DISTINCT FROM '$libdir/tablefunc' AND (proname ~ '^crosstab[0-9]?$' OR proname = 'normal_rand')))`

	isTrusted = `coalesce(strpos(obj_description(pg_proc.oid, 'pg_proc'), '` + sqlwork.Trusted + `') > 0, false)`

	// fitsBetter follows two lists of types, an extension's and the server's. It picks the places in which the first may be chosen for a literal.
	fitsBetter = `AS pair (ours, theirs) LEFT JOIN pg_type t ON t.oid = ours
		WHERE CASE WHEN ours < 16384 OR theirs = 0 THEN ours <> theirs ELSE typispreferred OR typcategory = 'S' AND theirs <> 'text'::regtype END`

	// unreadExtensions is part of a WITH. It gives the functions in C that are refused, the members of their extensions with the
	// arrays of their types, and those members that go with the types. Those are all but the ones with a name of their own, and
	// the casts and operators that work on the server's types alone. A function has the server's name only if one of the server's
	// would be chosen before it, where a call has literals or parameters in the places of those types.
	unreadExtensions = `unread AS MATERIALIZED (SELECT oid ` + ownRoutines + ` AND ` + inC + ` AND NOT ` + isTrusted + `),
		named_member AS (SELECT classid, objid, '` + anExtension + `' || lower(extname) AS name FROM ` + members + `
			WHERE extension IN (SELECT extension FROM ` + members + ` JOIN unread ON classid = 'pg_proc'::regclass AND objid = unread.oid)),
		unread_member AS MATERIALIZED (SELECT * FROM named_member
			UNION SELECT classid, typarray, name FROM named_member JOIN pg_type ON classid = 'pg_type'::regclass AND objid = oid),
		of_types AS MATERIALIZED (SELECT classid, objid FROM unread_member WHERE CASE classid
			WHEN 'pg_proc'::regclass THEN EXISTS (SELECT FROM pg_proc own JOIN pg_proc builtin USING (proname)
				WHERE own.oid = objid AND builtin.oid < 16384 AND 16384 <= ANY (own.proargtypes::oid[]) AND builtin.pronargs = own.pronargs
					AND own.pronargdefaults = 0 AND own.provariadic = 0 AND own.proargnames IS NULL
					AND NOT EXISTS (SELECT FROM unnest(own.proargtypes::oid[], builtin.proargtypes::oid[]) ` + fitsBetter + `))
			WHEN 'pg_operator'::regclass THEN EXISTS (SELECT FROM pg_operator WHERE oid = objid AND greatest(oprleft, oprright) >= 16384)
			WHEN 'pg_cast'::regclass THEN EXISTS (SELECT FROM pg_cast WHERE oid = objid AND greatest(castsource, casttarget) >= 16384)
			ELSE classid NOT IN ('pg_class'::regclass, 'pg_event_trigger'::regclass) END
			UNION ALL SELECT 'pg_constraint'::regclass, oid FROM pg_constraint JOIN unread_member ON classid = 'pg_type'::regclass AND objid = contypid
			UNION ALL SELECT classid, objid FROM pg_depend WHERE classid IN ('pg_amproc'::regclass, 'pg_amop'::regclass) AND objid >= 16384
				AND (refclassid, refobjid) IN (SELECT classid, objid FROM unread_member))`

	// usesOfExtensions is like a row of uses in readLinks, for whatever depends on such a type, a kind of index or the like.
	usesOfExtensions = `SELECT d.classid, d.objid, quote_ident(name) || '(_)' AS text
		FROM pg_depend d JOIN unread_member m ON (refclassid, refobjid) = (m.classid, m.objid)
		WHERE deptype = 'n' AND refclassid NOT IN ('pg_proc'::regclass, 'pg_class'::regclass, 'pg_namespace'::regclass, 'pg_language'::regclass)
			AND d.classid NOT IN ('pg_amproc'::regclass, 'pg_amop'::regclass) AND (d.classid, d.objid) NOT IN (SELECT classid, objid FROM unread_member)`

	// extensionLinks are more rows of readLinks. With no type in sight, a statement can still use an operator on literals unless the server
	// has one that is chosen first, or name the extension's schema, or set off an implicit cast from one of the server's types.
	extensionLinks = `SELECT name, 0, '` + unreadable + `' FROM unread_member
		UNION ALL SELECT '` + aType + `' || lower(typname), 0, quote_ident(name) || '(_)' FROM unread_member JOIN pg_type ON classid = 'pg_type'::regclass AND objid = oid
			WHERE typtype <> 'c'
		UNION ALL SELECT '` + operator + `' || oprname, oprnamespace, quote_ident(name) || '(_)'
			FROM unread_member JOIN of_types USING (classid, objid) JOIN pg_operator own ON classid = 'pg_operator'::regclass AND objid = oid
			WHERE NOT EXISTS (SELECT FROM pg_operator builtin WHERE builtin.oid < 16384 AND builtin.oprname = own.oprname
				AND NOT EXISTS (SELECT FROM unnest(ARRAY[own.oprleft, own.oprright], ARRAY[builtin.oprleft, builtin.oprright]) ` + fitsBetter + `))
		UNION ALL SELECT '` + qualified + operator + `', 0, quote_ident(name) || '(_)' FROM unread_member WHERE classid = 'pg_operator'::regclass
		UNION ALL SELECT '` + qualified + `' || lower(proname), pronamespace, quote_ident(name) || '(_)'
			FROM unread_member JOIN of_types USING (classid, objid) JOIN pg_proc ON classid = 'pg_proc'::regclass AND objid = oid
		UNION ALL SELECT '` + anyStatement + `', 0, quote_ident(name) || '(_)' FROM unread_member JOIN pg_cast ON classid = 'pg_cast'::regclass AND objid = oid
			WHERE castcontext = 'i' AND castsource < 16384
		UNION ALL SELECT '` + sqlwork.View + `' || lower(relname), relnamespace, text FROM of_table JOIN extension_uses USING (classid, objid) JOIN pg_class ON oid = rel
			WHERE classid = 'pg_class'::regclass`

	// extensionsVersion has the rows that routinesVersion needs for those.
	extensionsVersion = `SELECT xmin FROM pg_description WHERE objoid >= 16384 AND classoid = 'pg_extension'::regclass
		UNION ALL SELECT xmin FROM pg_depend WHERE refobjid >= 16384 AND deptype = 'n'
			AND refclassid IN ('pg_type'::regclass, 'pg_opclass'::regclass, 'pg_am'::regclass, 'pg_foreign_data_wrapper'::regclass, 'pg_ts_template'::regclass, 'pg_ts_parser'::regclass)`

	anExtension = "the extension "
	aType       = "the type "
	qualified   = "with its schema, "
)
