//go:build unix

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

const refusal = "is from before release 0.2.0"

// A loaded cluster of an earlier commit has its acceptors upgraded, and its other programs are left behind for a while.
func TestProgramsFromBeforeTheReleaseAreRefusedAndTheirDataOpens(t *testing.T) {
	t.Parallel()
	current := compile(t, root, "current")
	for commit, tag := range map[string]string{"28b0bb78": "old", "9d016a19": "later", "3970b333": "later"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			oldest := commit == "28b0bb78"
			b := startOld(t, compile(t, checkOut(t, commit, appPackage), tag))
			stop := b.run()
			defer stop()
			b.awaitProgress("the start")
			stop()

			if oldest {
				b.refuseSix(current)
			}
			b.replace(acceptors[1], current)
			b.awaitRefusal(acceptors[1], acceptors[0])
			b.awaitRefusal(acceptors[1], acceptors[2])
			for _, name := range acceptors {
				b.replace(name, current)
			}
			holders := []string{"client/client"}
			for _, service := range order.Services {
				holders = append(holders, "service/"+service)
			}
			if !oldest { // whose programs do not log why they are refused
				b.awaitRefusal("postgres-0", "service/postgres")
			}
			b.await("the status to name them", func(ctx context.Context) error { return b.showsRefusals(ctx, holders) })
			late := order.Order{Ref: "late", KeptAt: "embedded"}
			if answer, err := b.post(clients[0], late); err == nil && answer.Error == "" {
				t.Fatalf("the old programs have committed %+v", answer)
			}

			for _, name := range users {
				b.replace(name, current)
			}
			b.await("the upgraded cluster", b.whole)
			if oldest {
				b.undoByHand()
			}
			b.place(late)
			b.checkKeysAndOutcomes()
			b.checkStores()
		})
	}
}

func (f *fleet) replace(name string, with build) {
	f.processes[name].Kill()
	f.start(name, with, slices.Contains(clients, name))
}

func (f *fleet) log(name string) string {
	text, err := os.ReadFile(f.Join(name + ".log"))
	must(f.T, err)
	return string(text)
}

// awaitRefusal waits until a process has logged that some holder is too old.
func (f *fleet) awaitRefusal(name, holder string) {
	f.await(name+" to log the refusal", func(context.Context) error {
		if !strings.Contains(f.log(name), holder+" "+refusal) {
			return errors.New("it has not")
		}
		return nil
	})
}

func (f *fleet) showsRefusals(ctx context.Context, holders []string) error {
	shown := admin.CannotConnect(f.inspector.Status(ctx))
	for _, holder := range holders {
		if !slices.ContainsFunc(shown, func(r admin.Rejected) bool {
			return r.Holder == holder && strings.Contains(r.Reason, refusal)
		}) {
			return fmt.Errorf("%s is not among %v", holder, shown)
		}
	}
	return nil
}

// undoByHand does as the reservation store's log says, for the aborts that it has held since before the upgrade.
func (b *book) undoByHand() {
	var setting string
	b.await("the remedy", func(context.Context) error {
		logs := b.log("reserve-0") + b.log("reserve-1")
		setting = regexp.MustCompile(`SET LOCAL keelwright.part = '[^']+'`).FindString(logs)
		if setting == "" {
			return errors.New("it is not in the logs")
		}
		return nil
	})
	b.await("every commit to be applied", func(context.Context) error {
		if rows, commits := len(b.rows("reserve")), len(b.results); rows < commits {
			return fmt.Errorf("%d of %d are", rows, commits)
		}
		return nil
	})
	const adjusting = `SET LOCAL keelwright.adjusting = on;`
	b.exec("reserve", adjusting+setting+`; DELETE FROM stock`)
	b.await("the aborts", func(context.Context) error {
		if n := b.reservations(); n > 0 {
			return fmt.Errorf("%d parts are held", n)
		}
		return nil
	})
	b.exec("reserve", fmt.Sprintf(`INSERT INTO stock VALUES (1, %d)`, stock-len(b.results)))
}
