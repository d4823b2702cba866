package proxy

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// probe is a query for one of the application's own connections to the database. It gives that session's
// settings as one text, which a library passes to the proxy as the connection parameter "options".
//
// PostgreSQL does not list settings whose names the application made up. So the query looks for names in the
// code that the database holds, and a library puts any others that it has seen in place of {names}, with spaces between.
// If that code computes a name, which nobody can then see, the text has keelwright.reads_computed or keelwright.sets_computed.
const probe = `WITH code (text) AS MATERIALIZED (` + sqlwork.PostgresCode + `) SELECT string_agg('-c ' || regexp_replace(name || '=' || value, E'([\\\\\\s])', E'\\\\\\1', 'g'), ' ' ORDER BY name) FROM (
	SELECT name, current_setting(name) FROM pg_catalog.pg_settings
	WHERE (` + loadNewExtensions + `) >= 0 AND (name IN ('search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'extra_float_digits', 'default_transaction_isolation')
		OR source IN ('client', 'session', 'user', 'database user') AND (context = 'user' OR name = 'session_replication_role'))
	UNION VALUES ('role', current_user::text), ('` + databaseSetting + `', current_database()::text), ('` + serverSetting + `', {server})
	UNION SELECT 'keelwright.reads_computed', 'on' FROM code WHERE text ~* E'current_setting` + computedArgument + `|''show` + computedWord + `'
	UNION SELECT 'keelwright.sets_computed', 'on' FROM code WHERE text ~* E'set_config` + computedArgument + `|''set( session)*` + computedWord + `'
	UNION SELECT custom, current_setting(custom, true) FROM (
		` + sqlwork.NamesInCode + `
		UNION SELECT split_part(unnest(setconfig), '=', 1) FROM pg_catalog.pg_db_role_setting
		UNION SELECT unnest(string_to_array('{names}', ' '))
	) AS named (custom)
	WHERE custom LIKE '%.%' AND lower(custom) NOT IN (SELECT lower(name) FROM pg_catalog.pg_settings)
) AS settings (name, value)`

// loadNewExtensions makes the session list the settings of those that came after the agent's start, whose names the probe lacks.
// It depends on no row, so the server runs it before it reads the list.
const loadNewExtensions = `SELECT count(pg_catalog.fmgr_c_validator(oid)::text) FROM (SELECT DISTINCT ON (probin) oid FROM pg_catalog.pg_proc
	WHERE oid >= 16384 AND hashtext(probin)::text <> ALL (string_to_array('{libraries}', ' ')) AND has_function_privilege(oid, 'EXECUTE')) AS one_of_each`

// computedArgument matches the rest of a call whose first argument is anything but a name in quotes.
// computedWord matches the rest of a statement in a string, if that breaks off or has a placeholder within the name.
const (
	computedArgument = `(?![[:space:]]*[(][[:space:]]*''[[:alnum:]_.]+''(::text)*[[:space:]]*[,)])`
	computedWord     = `[[:space:]]+[[:alnum:]_."]*(''[[:space:]]*[|,]|%)`
)

// databaseSetting names the database that the application's own connections reach.
const databaseSetting = "keelwright.database"

// settings are what a connection has asked for as it began, by their names in lower case.
type settings map[string]string

// ignored settings are about the connection and not its statements, or are limits that the store sets for all work.
var ignored = []string{"user", "database", "client_encoding", "synchronous_commit",
	"lock_timeout", "idle_in_transaction_session_timeout", "idle_session_timeout", "transaction_timeout",
	"tcp_keepalives_count", "tcp_keepalives_idle", "tcp_keepalives_interval", "tcp_user_timeout", "client_connection_check_interval",
	"default_transaction_deferrable", "transaction_deferrable", "transaction_isolation", "transaction_read_only"}

var (
	optionWord = regexp.MustCompile(`(?s)(?:\\.|[^\s\\])+`)
	escaped    = regexp.MustCompile(`(?s)\\(.)`)
)

// settingsOf reads a connection's parameters. It refuses any that the proxy can neither obey nor safely ignore.
func (s *Server) settingsOf(parameters map[string]string) (settings, error) {
	all := settings{}
	for name, value := range parameters {
		all[strings.ToLower(name)] = value
	}
	words := optionWord.FindAllString(all["options"], -1)
	delete(all, "options")
	for _, word := range words { // the last word counts, since it is the probe's
		if word == "-c" {
			continue
		}
		setting := strings.TrimPrefix(strings.TrimPrefix(escaped.ReplaceAllString(word, "$1"), "-c"), "--")
		name, value, ok := strings.Cut(setting, "=")
		if !ok {
			return nil, fmt.Errorf("the Keelwright agent does not understand the connection option %q: write -c name=value", word)
		}
		all[strings.ReplaceAll(strings.ToLower(name), "-", "_")] = value
	}
	if mark, ok := all[serverSetting]; ok {
		if err := s.origin.check(mark); err != nil {
			return nil, err
		}
	}
	for name, value := range all {
		switch lower := strings.ToLower(value); {
		case name == "default_transaction_isolation" && !strings.HasPrefix(lower, "read "):
			return nil, fmt.Errorf("this pool or connection asks for %s, but %s", strings.ToUpper(value), onlyReadCommitted)
		case name == "default_transaction_read_only" && !slices.Contains([]string{"off", "false", "no", "0"}, lower):
			return nil, fmt.Errorf("this pool or connection has %s=%s, and the work of a Keelwright transaction is never read-only: use another inside it", name, value)
		case name == "standard_conforming_strings" && lower != s.reports[name]:
			return nil, fmt.Errorf("this pool or connection has %s=%s, and the Keelwright agent has %s: give both the same", name, value, s.reports[name])
		case name == databaseSetting && value != s.database:
			return nil, fmt.Errorf("this pool or connection is for the database %q, and the Keelwright agent's is %q: only that one can join a transaction", value, s.database)
		case value == "" && s.extensions[name] != "" && s.extensions[name] != "string":
			delete(all, name) // it is what SET LOCAL leaves in a session that has not loaded the extension
		case name == floatDigits && exactFloats(value) && exactFloats(s.defaults[name]):
			all[name] = s.defaults[name] // it means the same, and a setting of the connection's own costs a check after each statement
		case slices.Contains(ignored, name), strings.HasPrefix(name, "keelwright."), strings.HasPrefix(name, "default_transaction_"):
			delete(all, name)
		}
	}
	return all, nil
}

const floatDigits = "extra_float_digits"

// exactFloats reports whether a value of extra_float_digits is one of those that all give every digit.
func exactFloats(digits string) bool { return digits == "1" || digits == "2" || digits == "3" }

var literal = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// statement puts the settings in force until the end of one of the application's transactions. It is empty if there are none.
func (all settings) statement() string {
	names := slices.Sorted(maps.Keys(all))
	if i := slices.Index(names, "role"); i >= 0 { // last, since the role may not be allowed to set the others
		names = append(slices.Delete(names, i, i+1), "role")
	}
	var calls []string
	for _, name := range names {
		calls = append(calls, fmt.Sprintf(`pg_catalog.set_config(E'%s', E'%s', true)`, literal.Replace(name), literal.Replace(all[name])))
	}
	if calls == nil {
		return ""
	}
	return "SELECT " + strings.Join(calls, ", ")
}
