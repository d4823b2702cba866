package apitest_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestAProfileFromMemoryOrTheEnvironment(t *testing.T) {
	path, service := testCluster().Client(), testCluster().Service("absent")
	text := string(must(os.ReadFile(path)))
	for name, c := range map[string]struct {
		path, option, own, general string
		wantErr                    string
	}{
		"memory":                   {option: text, own: service},
		"a path in a variable":     {general: path},
		"text in a variable":       {general: text},
		"the role's own variable":  {own: text, general: service},
		"a path before a variable": {path: path, own: service},
		"none":                     {wantErr: "set KEELWRIGHT_CLIENT_PROFILE"},
		"two":                      {path: path, option: text, wantErr: "not both"},
		"text as a path":           {path: text, wantErr: "pass it to WithProfile"},
		"lost line breaks":         {own: strings.ReplaceAll(text, "\n", " "), wantErr: "the profile in KEELWRIGHT_CLIENT_PROFILE"},
		"the wrong role":           {general: service, wantErr: `for the role "service"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("KEELWRIGHT_CLIENT_PROFILE", c.own)
			t.Setenv("KEELWRIGHT_PROFILE", c.general)
			var opts []keelwright.Option
			if c.option != "" {
				opts = append(opts, keelwright.WithProfile([]byte(c.option)))
			}
			client, err := keelwright.Dial(t.Context(), c.path, opts...)
			if c.wantErr == "" {
				check(err)
				check(client.Close())
			} else if !errors.Is(err, keelwright.ErrInvalid) || !strings.Contains(err.Error(), c.wantErr) || strings.Contains(err.Error(), "PRIVATE KEY") {
				t.Errorf("Dial = %v, want an error that says %q and does not quote the profile", err, c.wantErr)
			}
		})
	}
}
