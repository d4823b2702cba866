package client

import (
	"encoding/binary"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAClientRemembersItsLatestCommitsAndNoMore(t *testing.T) {
	nth := func(n int) (id protocol.ID) {
		binary.BigEndian.PutUint64(id.Digest[:], uint64(n))
		return id
	}
	var r recentCommits
	for n := range 5 * rememberedCommits {
		if r.has(nth(n)) {
			t.Fatalf("commit %d is known before it was told", n)
		}
		r.add(nth(n))
		if !r.has(nth(n)) || !r.has(nth(max(0, n-rememberedCommits))) {
			t.Fatalf("after commit %d, one of the latest is forgotten", n)
		}
		if r.has(nth(n - 2*rememberedCommits)) {
			t.Fatalf("after commit %d, too many are kept", n)
		}
	}
}
