package sqlwork

import (
	"slices"
	"strings"
	"testing"
)

var seeds = []string{
	``, `SELECT 1; BEGIN`, `'; BEGIN; '`, `\'; COMMIT`, `$$ $a$ ' $$`, `$é$'$é$`, "E'a'\n'\\''", `/* a /* b */ ' */`, "-- a\r'", `"a""b"`, "`a``b`",
	`/*!50000 SET x */`, `/*M! COMMIT */`, `1e5begin`, `@1.5e;`, `a.1e`, `\N`, `#'`, `U&"\0073"`, "\xff'\x00", `$1$`, `""`,
}

// Whatever the text, the scanner ends, and loses none of it.
func FuzzScanKeepsAllOfItsText(f *testing.F) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		for _, syntax := range []Syntax{Postgres, MariaDB} {
			var all strings.Builder
			for piece := range syntax.cut(sql) {
				all.WriteString(piece)
			}
			if tokens := syntax.Scan(sql); all.String() != sql || slices.Contains(tokens, "") {
				t.Errorf("%q became %q, and the tokens %q", sql, all.String(), tokens)
			}
			_ = FindWrite(syntax.Scan(sql))
		}
	})
}

// Any data, quoted as a server's manual says, is one token. It neither passes for a statement nor hides the one after it.
func FuzzDataNeitherHidesNorMakesAStatement(f *testing.F) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data string) {
		escape := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(data) }
		inComment, inLine := escape("*", "* ", "/", "/ "), escape("\n", " ", "\r", " ")
		tag := "$t$"
		for strings.Contains(data+"$", tag) {
			tag = "$t" + tag[1:]
		}
		withBackslashes := escape(`\`, `\\`, `'`, `\'`)
		for syntax, values := range map[*Syntax][]string{
			&Postgres: {`'` + escape(`'`, `''`) + `'`, `E'` + withBackslashes + `'`, tag + data + tag, `"` + escape(`"`, `""`) + `"`,
				`1 /* ` + inComment + ` /* ` + inComment + ` */ */`, `1 --` + inLine + "\n"},
			&MariaDB: {`'` + withBackslashes + `'`, `'` + escape(`\`, `\\`, `'`, `''`) + `'`, `"` + escape(`\`, `\\`, `"`, `\"`) + `"`, "`" + escape("`", "``") + "`",
				`1 /* ` + inComment + ` */`, `1 -- ` + inLine + "\n", `1 #` + inLine + "\n"},
		} {
			for _, value := range values {
				tokens := syntax.Scan(`SELECT ` + value + `; BEGIN`)
				statements := syntax.Beginnings(`SELECT 1, ` + value + `; BEGIN`)
				if len(tokens) != 4 || len(statements) != 2 || statements[1].At(0) != "begin" || tokens[1] == ";" || !tokens.Has(";", "begin") {
					t.Errorf("with %q, the tokens are %q, and the statements begin %q", value, tokens, statements)
				}
			}
		}
	})
}
