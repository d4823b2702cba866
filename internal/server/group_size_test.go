package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/provision"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
	"github.com/keelwright/keelwright/store/embedded"
)

// longLinks are as long as those between zones. A mute acceptor dies before its peers hear of any transaction.
type longLinks struct {
	protocol.Network
	mute bool
}

func (longLinks) RoundTrip(protocol.Peer) time.Duration             { return 10 * time.Millisecond }
func (longLinks) Distance(protocol.Peer) time.Duration              { return 10 * time.Millisecond }
func (longLinks) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }

func (n longLinks) Send(to protocol.Peer, m protocol.Message) {
	switch m.(type) {
	case protocol.Gather, protocol.Phase1a, protocol.Phase2a:
		if n.mute {
			return
		}
	}
	n.Network.Send(to, m)
}

// listOneAcceptor edits a profile as docs/reference/settings.md allows: "Any one listed acceptor that runs tells
// of the rest". Unless keepSize is set, it takes group_size to be the number that are listed.
func listOneAcceptor(path string, keepSize bool) {
	first := true
	text := regexp.MustCompile(`\[\[acceptors\]\][^\[]*`).ReplaceAllStringFunc(string(must(os.ReadFile(path))), func(entry string) string {
		if !first {
			return ""
		}
		first = false
		return entry
	})
	if !keepSize {
		text = regexp.MustCompile(`(?m)^group_size.*$`).ReplaceAllString(text, "group_size = 1")
	}
	check(os.WriteFile(path, []byte(text), 0o600))
}

// P2: nobody is told an outcome before F+1 acceptors have it on disk. No disk is bad here, and one acceptor of three dies.
// A profile without group_size is refused; see package config.
func TestAProfileThatListsOneAcceptorIsToldOnlyWhatIsSaved(t *testing.T) {
	for _, keepSize := range []bool{true, false} {
		t.Run(map[bool]string{true: "control, with the right group_size", false: "with a group_size of 1"}[keepSize], func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			folder := provision.Folder(t.TempDir())
			must(provision.Create(folder, must(localcluster.FreeAddresses(3)), config.ServerSettings{Services: []string{"yard", "billing"}}))
			listOneAcceptor(folder.Client(), keepSize)
			listOneAcceptor(folder.Service("yard"), keepSize)

			firstRuns, killFirst := context.WithCancel(ctx)
			defer killFirst()
			for i, ctx := range []context.Context{firstRuns, ctx, ctx} {
				links := func(n protocol.Network) protocol.Network { return longLinks{n, i == 0} }
				running.Go(func() {
					check(server.Run(ctx, must(config.Load(folder.Acceptor(uint16(i)))), server.Options{Network: links, Logger: slog.New(slog.DiscardHandler)}))
				})
			}

			var mu sync.Mutex
			var story []string
			note := func(who string, outcome keelwright.Outcome) {
				mu.Lock()
				defer mu.Unlock()
				story = append(story, fmt.Sprintf("%s is told %v", who, outcome))
			}
			for _, name := range []string{"yard", "billing"} {
				db := must(embedded.Open(folder.Join(name+"-store"), func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("booked", 1) }))
				running.Go(func() {
					defer db.Close()
					trace := keelwright.Trace{Learn: func(_ keelwright.Part, outcome keelwright.Outcome) { note(name, outcome) }}
					if err := keelwright.Serve(ctx, folder.Service(name), db, keelwright.WithTrace(trace)); err != nil {
						t.Logf("%s: %v", name, err)
					}
				})
			}
			client, err := keelwright.Dial(ctx, folder.Client())
			check(err)
			defer client.Close()
			time.Sleep(2 * time.Second) // until everybody is connected

			var tx *keelwright.Transaction
			for tx == nil || protocol.IDFromBytes(tx.ID()).Epoch.Series.Opener() != 0 {
				tx = must(client.Begin(ctx, keelwright.Op{Service: "yard"}, keelwright.Op{Service: "billing"}))
			}
			soon, cancelSoon := context.WithTimeout(ctx, 500*time.Millisecond)
			defer cancelSoon()
			if client.Submit(soon, tx) == nil {
				note("the client", keelwright.Committed)
			}
			killFirst()
			time.Sleep(3 * time.Second)

			mu.Lock()
			defer mu.Unlock()
			has := func(suffix string) bool {
				return slices.ContainsFunc(story, func(line string) bool { return strings.HasSuffix(line, suffix) })
			}
			if has("committed") && has("aborted") {
				t.Errorf("two outcomes: %s", strings.Join(story, "; "))
			} else if keepSize && len(story) < 2 {
				t.Errorf("the services were not told: %q", story)
			}
		})
	}
}
