package postgres

import (
	"slices"
	"strings"
	"testing"
)

// Whatever comes before it, a local setting is either named or counted as built. No name can break out of the store's own statements.
func FuzzNoLocalSettingGoesUnnoticed(f *testing.F) {
	for _, seed := range []string{``, `SELECT '`, `set_config(`, `set_config(/*`, `SET LOCAL`, `set /* `, `current_setting('a.b'`, `SHOW a.b --`, `"`, `set_config($1,`, "\xff"} {
		f.Add(seed, "app.other")
	}
	f.Fuzz(func(t *testing.T, before, arg string) {
		for _, statement := range []string{`SET LOCAL app.tenant = 1`, `SELECT set_config('app.tenant', '1', true)`} {
			names, builds := settingsIn(before+"\n;"+statement, []any{arg})
			if !builds && !slices.Contains(names, "app.tenant") {
				t.Errorf("after %q, it found only %q", before, names)
			}
			if all := strings.Join(names, ""); strings.ContainsAny(all, "'\"\\,{} \x00") {
				t.Errorf("after %q, it found the names %q", before, names)
			}
		}
		_ = settingCallsIn(before)
	})
}
