package printable

import "testing"

func TestOnlyWhatATerminalWouldActOnIsEscaped(t *testing.T) {
	for text, want := range map[string]string{
		`no room in "Göteborg" \ 港`: `no room in "Göteborg" \ 港`,
		"\r\x1b[2Kcommitted\n":      `\r\x1b[2Kcommitted\n`,
		"\u009b8m \x9b8m \x7f":      `\u009b8m \x9b8m \x7f`,
		"\u202edettimmoc":           `\u202edettimmoc`,
	} {
		if got := String(text); got != want {
			t.Errorf("%q became %q, and not %q", text, got, want)
		}
	}
}
