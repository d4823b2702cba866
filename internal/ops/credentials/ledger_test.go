package credentials

import (
	"testing"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/pki"
)

// The tests of cmd/keelwright run these changes on a real cluster. This one is of what they refuse.
func TestWhatStandsInTheWay(t *testing.T) {
	const old, current = "old", "current"
	credential := func(holder string, ca pki.KeyID) pki.Credential {
		return pki.Credential{Holder: holder, Key: "key", CA: ca}
	}
	for name, c := range map[string]struct {
		entry  Entry
		silent bool
		// Whether each is allowed as it is, and with force.
		finish, revokeReplaced [2]bool
	}{
		"a client that has moved": {entry: Entry{Credential: credential("client/web", current), State: Good, InUse: true},
			finish: [2]bool{true, true}, revokeReplaced: [2]bool{true, true}},
		"a client that was never rotated": {entry: Entry{Credential: credential("client/web", old), State: Good},
			finish: [2]bool{false, true}, revokeReplaced: [2]bool{true, true}},
		"an acceptor that was never rotated": {entry: Entry{Credential: credential("acceptor/acceptor-0", old), State: Good},
			finish: [2]bool{false, false}, revokeReplaced: [2]bool{true, true}},
		"an old key that is still in use": {entry: Entry{Credential: credential("client/web", old), State: Replaced, InUse: true, replaced: true},
			finish: [2]bool{false, true}, revokeReplaced: [2]bool{false, true}},
		"an old key that is not": {entry: Entry{Credential: credential("client/web", old), State: Replaced, replaced: true},
			finish: [2]bool{true, true}, revokeReplaced: [2]bool{true, true}},
		"an acceptor that is silent": {entry: Entry{Credential: credential("client/web", current), State: Good}, silent: true,
			finish: [2]bool{false, true}, revokeReplaced: [2]bool{false, true}},
	} {
		l := Ledger{CA: current, Entries: []Entry{c.entry}}
		if c.silent {
			l.Views = []admin.Answer[admin.Trust]{{Error: "no answer in time"}}
		}
		for i, force := range []bool{false, true} {
			if err := l.checkMoved(force); (err == nil) != c.finish[i] {
				t.Errorf("%s, with force %v: finishing says %v", name, force, err)
			}
			if _, err := l.replacedKeys(force); (err == nil) != c.revokeReplaced[i] {
				t.Errorf("%s, with force %v: revoking says %v", name, force, err)
			}
		}
	}
}
