package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

const inspections = 6

// An inspection is a booking on which customs withholds its vote until after the kill.
type inspection struct {
	id     keelwright.ID
	answer chan receipt
	view   *admin.Transaction // its coordinator's, just before the kill
}

func (in inspection) answered() bool { return len(in.answer) > 0 }

// A killing is the record of a coordinator's death.
type killing struct {
	acceptor uint16
	at       time.Time
	orphans  []inspection // those that it was waiting on
}

// killMidVote kills the coordinator that is waiting for most inspections. Customs clears them only
// after that, so however slow the machine, none can have had its last vote.
func (d *demo) killMidVote(ctx context.Context) (killing, error) {
	clearance := d.cluster.Folder.Join("clearance")
	k, err := d.catchCoordinator(ctx, clearance)
	if err != nil {
		return k, err
	}
	victim := d.cluster.Acceptors[k.acceptor]
	k.at = time.Now()
	victim.Kill()
	if err := os.WriteFile(clearance, nil, 0o600); err != nil {
		return k, err
	}

	d.gap()
	d.line("Customs is inspecting some cargo, so %s is in mid-vote as the coordinator of:", victim.Name)
	for _, o := range k.orphans {
		d.line("  booking %s   %s", short(o.id), d.describeVotes(o.view))
	}
	d.line("%s   %s is dead. In two-phase commit, those locks would now be stuck.", d.paint(red, fmt.Sprint("kill -9 ", victim.PID())), victim.Name)
	d.gap()
	return k, nil
}

// catchCoordinator keeps some inspections under way until an acceptor is seen waiting for customs alone. On a
// slow machine they may be refused, or meet the vote deadline, first.
func (d *demo) catchCoordinator(ctx context.Context, clearance string) (killing, error) {
	looking, cancel := context.WithTimeout(ctx, 6*waitLimit)
	defer cancel()
	var open []inspection
	for {
		open = slices.DeleteFunc(open, inspection.answered)
		for range inspections - len(open) {
			if in, ok := d.submitInspection(ctx, clearance); ok {
				open = append(open, in)
			}
		}
		if sleep(looking, 50*time.Millisecond) != nil {
			return killing{}, errors.New("no acceptor was seen waiting for customs to vote")
		}
		if k := d.busiestCoordinator(looking, open); len(k.orphans) > 0 {
			return k, nil
		}
	}
}

// submitInspection reports false if no acceptor would give it an id.
func (d *demo) submitInspection(ctx context.Context, clearance string) (inspection, bool) {
	began, answer := make(chan keelwright.ID, 1), make(chan receipt, 1)
	d.inspections.Go(func() {
		defer close(began)
		answer <- d.desk.book(ctx, booking{Containers: 2, Clearance: clearance}, func(id keelwright.ID) { began <- id })
	})
	id, ok := <-began
	return inspection{id: id, answer: answer}, ok
}

func (d *demo) busiestCoordinator(ctx context.Context, submitted []inspection) (k killing) {
	waiting := make([][]inspection, len(d.cluster.Acceptors))
	for _, in := range submitted {
		for _, a := range d.cluster.Inspector.Transaction(ctx, in.id) {
			if in.view = a.View; a.View != nil && a.View.Coordinating && slices.Equal(a.View.Voters("waiting"), []string{"customs"}) {
				waiting[a.Acceptor] = append(waiting[a.Acceptor], in)
			}
		}
	}
	for id, orphans := range waiting {
		if orphans = slices.DeleteFunc(orphans, inspection.answered); len(orphans) > len(k.orphans) {
			k = killing{acceptor: uint16(id), orphans: orphans}
		}
	}
	return k
}

func (d *demo) describeVotes(tx *admin.Transaction) string {
	waiting := d.paint(yellow, "waiting for "+strings.Join(tx.Voters("waiting"), ", "))
	if prepared := tx.Voters("prepared"); len(prepared) > 0 {
		return strings.Join(prepared, ", ") + " prepared; " + waiting
	}
	return waiting
}

// reportOrphans waits for the dead coordinator's bookings to be decided without it.
func (d *demo) reportOrphans(k killing) error {
	d.gap()
	d.line("The other two acceptors finished what %s had started:", d.cluster.Acceptors[k.acceptor].Name)
	for _, o := range k.orphans {
		r := <-o.answer
		outcome := d.paint(green, "committed")
		if aborted, ok := errors.AsType[*keelwright.AbortedError](r.err); ok {
			outcome = d.paint(yellow, fmt.Sprintf("aborted (%s)", aborted.Cause))
		} else if r.err != nil {
			return fmt.Errorf("a booking was not decided after its coordinator died: %w", r.err)
		}
		when := millis(r.at.Sub(k.at)) + " after the kill"
		if r.at.Before(k.at) {
			when = "just before the kill"
		}
		d.line("  booking %s   %s %s", short(o.id), outcome, when)
	}
	d.line("%s", d.paint(dim, "Customs held its vote back until the coordinator was dead."))
	return nil
}
