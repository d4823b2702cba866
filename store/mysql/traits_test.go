package mysql

import (
	"strings"
	"testing"
)

func traitsOfText(sql string) traits { return ownTraits(sql, wordsOf(sql)) }

func TestATraitIsFoundHoweverItsWordsAreSpelled(t *testing.T) {
	for sql, want := range map[string]traits{
		"SELECT n FROM shares WHERE modes = 1":             0,
		"SELECT n FROM t LOCK/**/IN\vSHARE -- \nMODE":      sharesLocks | asksToShare,
		"SELECT 'a\\b' FROM t LOCK IN SHARE\vMODE":         sharesLocks | asksToShare,
		"SELECT/*!50000Get_Lock*/('a', 0)":                 namesLocks,
		"SELECT\xa0`GET_LOCK`('a', 0)":                     namesLocks,
		"INSERT INTO legs (mode, share) VALUES (1, 2)":     writes | sharesLocks,
		"SELECT 'LOCK IN SHARE MODE', 'clerk@example.com'": 0,
		`SELECT 'a\' FROM t LOCK IN SHARE MODE -- '`:       sharesLocks | asksToShare, // with NO_BACKSLASH_ESCAPES
		"DELETE QUICK IGNORE FROM t":                       swallows | writes,
		"INSERT INTO t VALUES (@clerk)":                    writes | usesSession,
		"UPDATE t SET n = (@n /* counts */ := @n + 1)":     writes | usesSession | fillsSession,
		"SELECT 1, 2 INTO a, @b":                           usesSession | fillsSession,
		"EXECUTE IMMEDIATE 'DO GET_LOCK(1, 0)'":            unknown | namesLocks,
		"UPDATE jobs SET state = 'execute'":                writes,
		"DELETE FROM jobs; EXECUTE IMMEDIATE ?":            unknown,
		"INSERT INTO t VALUES (LAST_INSERT_ID(), 'a@b.c')": writes | asksForLast,
	} {
		if got, _ := (code{}).traitsOf(sql); got != want {
			t.Errorf("%q has the traits %08b, want %08b", sql, got, want)
		}
	}
}

func TestOnlyCodeThatIsBuiltOrHiddenCountsAsUnread(t *testing.T) {
	c := code{database: "shop", objects: map[string][]*object{}}
	for name, traits := range map[string]traits{
		"refunds": unknown,
		"book":    traitsOfText("BEGIN /* prepare and execute the booking */ INSERT INTO jobs SELECT 'execute' FROM DUAL; END"),
		"build":   traitsOfText("PREPARE/**/s\nFROM @text"),
	} {
		c.objects[name] = []*object{{"shop", split(name), traits}}
	}
	c.objects["hidden."] = []*object{{"hidden", []string{"hidden."}, unknown << onWrite}}
	for sql, want := range map[string]bool{
		"CALL book()":                             false,
		"CALL note('execute immediate')":          false,
		"INSERT INTO notes VALUES ('no refunds')": false,
		"SELECT * FROM refunds":                   true,
		"SELECT * FROM `Refunds`":                 true,
		`SELECT * FROM "refunds"`:                 true, // with ANSI_QUOTES
		"SELECT 1 /*!50000 FROM refunds */":       true,
		"DELETE FROM hidden.notes":                true,
		"CALL build()":                            true,
		"PREPARE `a b` FROM @text":                true,
		"EXECUTE/**/IMMEDIATE @text":              true,
	} {
		if own, stored := c.traitsOf(sql); ((own|stored)&isUnread != 0) != want {
			t.Errorf("whether %q counts as unread is not %t", sql, want)
		}
	}
}

// No text, such as an open quote or comment, can hide the words of other text.
func FuzzMoreTextNeverTakesATraitAway(f *testing.F) {
	f.Add("'", "SELECT GET_LOCK('a', 0)", "/*")
	f.Add("/*!5", "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @a = 1", "\xff.")
	f.Fuzz(func(t *testing.T, before, sql, after string) {
		whole := strings.Join([]string{before, sql, after}, " ")
		if lost := traitsOfText(sql) &^ traitsOfText(whole); lost != 0 {
			t.Errorf("%q has lost the traits %08b of %q", whole, lost, sql)
		}
		_, _ = code{}.traitsOf(whole) // which must not panic
		verbOf(whole)
	})
}
