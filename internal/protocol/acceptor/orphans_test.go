package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The story of a resumed opener no longer turns on this, since one that meets a bare majority opens another series.
func TestAResumedOpenerIsNotBelievedWhileAnotherMemberIsAway(t *testing.T) {
	s := &series{Series: protocol.Series{Incarnations: make([]protocol.Incarnation, 3)}}
	for _, away := range []bool{false, true} {
		ps := &peers{env: &env{cfg: Config{Self: 1, Size: 3}}, members: make([]member, 3)}
		ps.members[s.ID.Opener()].session, ps.members[s.ID.Opener()].introduced = new(session), true
		if !away {
			ps.members[2].session, ps.members[2].introduced = new(session), true
		}
		if ps.undisturbed(s) == away {
			t.Errorf("whether a member is away is %t, and so is whether the opener's word is taken", away)
		}
	}
}
