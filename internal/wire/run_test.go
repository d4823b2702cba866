package wire_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/wire"
)

// So release 3970b333 can be a member beside us, and can read our log.
func TestARunIsSavedAndSentInVersion5AsItsProposals(t *testing.T) {
	run := protocol.Run{Epoch: epoch, Commits: protocol.RunCommits(nil).Add(digest, services).Add(protocol.Digest{1}, services[1:])}
	want := encode5(
		protocol.Phase2a{ID: id, Proposal: commit},
		protocol.Phase2a{ID: protocol.ID{Epoch: epoch, Digest: protocol.Digest{1}}, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: services[1:]}}},
	)
	if sent, saved := encode5(run), record(run); !bytes.Equal(sent, want) || !bytes.Equal(saved, want) {
		t.Errorf("it is sent as\n%x, and saved as\n%x; want\n%x", sent, saved, want)
	}
}

func TestTheLongestRunFitsInAPacket(t *testing.T) {
	run, shortest := protocol.Run{Epoch: protocol.Epoch{Number: 1<<32 - 1}}, []string{"a"}
	for len(run.Commits)+protocol.SizeInRun(shortest) <= protocol.MaxRunBytes {
		run.Commits = run.Commits.Add(digest, shortest)
	}
	if size := max(len(encode(run)), len(encode5(run))); size > transport.MaxUnfragmented {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestAMalformedRunIsRejected(t *testing.T) {
	whole := protocol.RunCommits(nil).Add(digest, services)
	malformed := []protocol.RunCommits{
		whole.Add(digest, nil),
		protocol.RunCommits(nil).Add(digest, make([]string, protocol.MaxServices+1)),
		protocol.RunCommits(nil).Add(digest, []string{strings.Repeat("x", protocol.MaxNameBytes+1)}),
	}
	for n := range whole {
		malformed = append(malformed, whole[:n])
	}
	for _, commits := range malformed {
		if _, err := decode(encode(protocol.Run{Commits: commits})); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%x: %v", commits, err)
		}
	}
}
