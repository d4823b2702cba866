package mysql

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// traits are what some SQL may do that the server will not tell of. They come from its words alone, in any order and also in
// strings and comments, and from the traits of whatever stored code it names. So nothing is parsed, and a mistake can only add a
// trait. That costs a longer wait or a refusal.
type traits uint32

const (
	swallows        traits = 1 << iota // go on after a lock time-out, as if it had been the row's fault
	sharesLocks                        // take a shared lock
	namesLocks                         // take a named one
	loadsInBulk                        // see errBulk
	writes                             // change rows
	usesSession                        // read a user variable, a temporary table or a PREPARE
	fillsSession                       // change one of those
	asksForLast                        // ask for a result of the statement before
	runsCode                           // be stored code, and so have statements of its own
	setsAccount                        // change an account by a SET, which commits, and MariaDB counts like any other
	asksToShare                        // as sharesLocks, but only where the words for that were seen
	locksRows                          // lock rows that it does not change
	isUnread                           // run code that the store cannot read
	runsAsAnother                      // run code in which the store could not end it; see definers.go
	writesUnguarded                    // write to a table that lacks a shard's guard

	// byName are those that get a statement refused for a name, which in one of its strings is only data.
	byName = isUnread | runsAsAnother | writesUnguarded

	// unknown is for code that is built as it runs, or that the store's user may not see.
	unknown = isUnread | swallows | sharesLocks | locksRows | writes | usesSession | fillsSession | asksForLast | runsCode

	// onWrite shifts traits to where they count only for SQL that writes. Those are a trigger's.
	onWrite = 16
	always  = 1<<onWrite - 1
)

// signs has the words that give each trait. Words that are joined by + must all be there.
var signs = map[traits]string{
	swallows:                   "handler+sqlexception handler+1205 handler+hy000 exception do delete+ignore skip+locked",
	sharesLocks:                "share+mode",
	locksRows:                  "for+update",
	namesLocks:                 "get_lock",
	loadsInBulk:                "unique_checks",
	writes:                     "insert replace update delete load",
	usesSession:                "@",
	usesSession | fillsSession: "temporary prepare",
	asksForLast:                "last_insert_id @+identity row_count rowcount found_rows lastval currval previous+value",
	unknown &^ isUnread:        "execute", // see builds
}

// assigns matches wherever a user variable may get a value, even behind a comment.
var assigns = regexp.MustCompile(`(?is)@\s*[\pL\pN_$.]*\s*[-:=/#?'"\x60]|\b(into\b[^;(]*|call\b[^;]*)@`)

// blanks is all that a server takes for space between words, in any character set.
const blanks = `[\s\v\x{a0}\x{fffd}]*`

// forShare matches MySQL's FOR SHARE, also with a comment between its words. Both are too common to be a sign.
var forShare = regexp.MustCompile(`(?i)for` + blanks + `(share|[-/#*])`)

// shareMode does the same for LOCK IN SHARE MODE, since a handler that is refused for two columns' names has no way round.
var shareMode = regexp.MustCompile(`(?i)share` + blanks + `(mode|[-/#*])`)

// builds matches where a text becomes a statement, also with a comment between the words. Either verb alone is common in comments and data.
var builds = regexp.MustCompile(`(?i)execute` + blanks + `(immediate|[-/#*])|prepare` + blanks + `(["\x60\[]|[^\s\v]*` + blanks + `(from|[-/#*]))`)

// accountSetting leaves out an UPDATE of a column named password.
var accountSetting = regexp.MustCompile(`(?i)set\s+(default\s+role|password\s+for)|(^|[;'"]|\*/|(--|#).*|\b(begin|then|else))\s*set\s+password\b`)

// words is a set of them, in lower case. It has "", each word that comes before a dot also with that dot, and "@" if there is one.
type words map[string]bool

func isSeparator(r rune) bool {
	return !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '_' && r != '$' && r != '\u0345' // the one accent that the server takes for a letter
}

func wordsOf(sql string) words {
	found := words{"": true, "@": strings.Contains(sql, "@")}
	for rest := strings.ToLower(sql) + " "; ; {
		rest = strings.TrimLeftFunc(rest, isSeparator)
		end := strings.IndexFunc(rest, isSeparator)
		if end < 0 {
			return found
		}
		word := rest[:end]
		rest = rest[end:]
		found[word], found[strings.TrimLeft(word, "0123456789")] = true, true // a comment that the server runs begins with a version
		if strings.HasPrefix(strings.TrimLeft(rest, "`\"] \t\r\n"), ".") {
			found[word+"."] = true
		}
	}
}

// asStatic is for SQL in which the server allows no PREPARE or EXECUTE, so that either word is only data or a name.
func (w words) asStatic() words {
	rest := maps.Clone(w)
	delete(rest, "execute")
	delete(rest, "prepare")
	return rest
}

func (w words) hasAll(all []string) bool {
	return !slices.ContainsFunc(all, func(word string) bool { return !w[word] })
}

// fold gives one spelling to all the words that the server takes for the same routine's name. It ignores accents there, even in quotes.
func fold(word string) string {
	return strings.Map(func(r rune) rune {
		if r < utf8.RuneSelf {
			return r
		} else if r == 'ß' {
			return 's'
		}
		base, _ := utf8.DecodeRuneInString(norm.NFKD.String(string(r)))
		return unicode.ToLower(unicode.ToUpper(base))
	}, word)
}

// folded is only for names, since an accent does keep a word from being a keyword.
func (w words) folded() words {
	all := make(words, len(w))
	for word, has := range w {
		all[fold(word)] = has
	}
	return all
}

// split gives the folded words of a name, of which there is at least one.
func split(name string) []string {
	if all := strings.FieldsFunc(strings.ToLower(name), isSeparator); len(all) > 0 {
		for i, word := range all {
			all[i] = fold(word)
		}
		return all
	}
	return []string{""}
}

// ownTraits leaves out those of what the SQL names.
func ownTraits(sql string, w words) (found traits) {
	for trait, all := range signs {
		for sign := range strings.FieldsSeq(all) {
			if first, second, _ := strings.Cut(sign, "+"); w[first] && w[second] {
				found |= trait
			}
		}
	}
	if w["share"] && (forShare.MatchString(sql) || w["lock"] && w["mode"] && shareMode.MatchString(sql)) {
		found |= sharesLocks | asksToShare
	}
	if (w["execute"] && w["immediate"] || w["prepare"] && w["from"]) && builds.MatchString(sql) {
		found |= isUnread
	}
	if (w["password"] || w["role"]) && accountSetting.MatchString(sql) {
		found |= setsAccount
	}
	if w["@"] && assigns.MatchString(sql) {
		found |= fillsSession
	}
	return found
}

// An object is a routine, a view or a table's trigger. It may also stand for all the triggers of a database.
type object struct {
	database string
	name     []string
	traits   traits
}

// code has the server's objects, by the first word of their names.
type code struct {
	database string // the store's
	objects  map[string][]*object
	barred   traits // all that bar has been given, since code that cannot be read may reach any name
}

func (c code) add(o *object) *object {
	c.objects[o.name[0]] = append(c.objects[o.name[0]], o)
	return o
}

// bar gives a trait for which statements are refused to a name in the store's database.
func (c *code) bar(name string, trait traits) {
	c.add(&object{c.database, split(name), trait})
	c.barred |= (trait | trait>>onWrite) & always
}

// reached returns the traits of the objects that some SQL names, given the database that it runs in and its own traits.
func (c code) reached(database string, w words, own traits) (found traits) {
	w = w.folded()
	for word := range w {
		for _, o := range c.objects[word] {
			if w.hasAll(o.name) && (o.database == database || w.hasAll(split(o.database))) {
				found |= o.traits
			}
		}
	}
	if own&writes != 0 {
		found |= found >> onWrite
	}
	return found
}

// traitsOf returns those of one of the application's statements: its own, and those of the stored code that it may run.
func (c code) traitsOf(statement string) (own, stored traits) {
	w := wordsOf(statement)
	names := w
	if (w["execute"] || w["prepare"]) && isSingle(statement) && (verbOf(statement) == "call" || slices.Contains(singleVerbs, verbOf(statement))) {
		w = w.asStatic()
	}
	own = ownTraits(statement, w)
	stored = c.reached(c.database, names, own) & always
	// The sql_mode can change which strings those are, if there is a backslash or a double quote.
	if stored&byName != 0 && own&isUnread == 0 && !strings.ContainsAny(statement, `\"`) {
		stored = stored&^byName | c.reached(c.database, wordsOf(withoutStrings(statement)), own)&byName
	}
	if !utf8.ValidString(statement) && strings.ContainsRune(withoutStrings(statement), utf8.RuneError) {
		stored |= unknown // a name in another encoding could be any code's
	}
	if (own|stored)&isUnread != 0 {
		stored |= c.barred
	}
	// Its strings are anybody's data, and should not get it refused. With a backslash, where they end depends on the sql_mode.
	if own&^writes != 0 && !w["execute"] && !strings.Contains(statement, `\`) {
		bare := withoutStrings(statement)
		own = own&(swallows|writes|isUnread) | ownTraits(bare, wordsOf(bare))
	}
	return own, stored
}

func withoutStrings(statement string) string {
	tokens := syntax.Scan(statement)
	for i, token := range tokens {
		if strings.HasPrefix(token, "'") {
			tokens[i] = "?"
		}
	}
	return strings.Join(tokens, " ")
}

// readCode completes [survey.code].
func (r *surveyor) readCode() {
	type source struct {
		*object
		words words
		own   traits
		kind  string
	}
	var sources []source
	add := r.code.add
	add(&object{"sys", split("sys"), runsCode}) // for all of the server's own
	var kind, database, name, text string
	for _, query := range []string{
		r.flavor.routines,
		`SELECT 'view', table_schema, table_name, view_definition FROM information_schema.views WHERE table_schema` + notTheServers,
		`SELECT 'trigger', event_object_schema, event_object_table, COALESCE(action_statement, '') FROM information_schema.triggers
			WHERE trigger_name NOT LIKE '` + guardPrefix + `%' AND event_object_schema` + notTheServers,
	} {
		r.read(query, []any{&kind, &database, &name, &text}, func() {
			s := source{add(&object{database: database, name: split(name)}), wordsOf(text), unknown, kind}
			if text != "" {
				s.own = ownTraits(text, s.words) | runsCode
			}
			sources = append(sources, s)
		})
	}
	r.read(`SELECT schema_name FROM information_schema.schemata WHERE schema_name`+notTheServers, []any{&database}, func() {
		if name := split(database); !r.may("TRIGGER", database) { // the server may not even list them
			name[len(name)-1] += "."
			add(&object{database, name, unknown << onWrite})
		}
	})
	for grown := true; grown; {
		grown = false
		for _, s := range sources {
			found := s.own | r.code.reached(s.database, s.words, s.own)
			switch s.kind {
			case "routine":
				found &= always
			case "trigger":
				found <<= onWrite
			}
			grown, s.traits = grown || found != s.traits, found
		}
	}
}
