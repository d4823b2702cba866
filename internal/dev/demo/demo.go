// Package demo is `keelwright demo`: Harborline, an invented freight company, books containers
// across four services while a coordinator is killed. Nothing is simulated. The acceptors and
// the services are processes, and every figure printed was observed in that run.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

const tick = 500 * time.Millisecond

type demo struct {
	screen
	cluster      *localcluster.Cluster
	participants []*subprocess.Process
	desk         desk
	inspections  sync.WaitGroup
	opened, last time.Time // when the desk opened, and when the last tick was shown
}

// Run plays the demo on w, starting its processes from binary, the keelwright command.
// It leaves no process or file behind.
func Run(ctx context.Context, binary string, w io.Writer, colour bool) error {
	dir, err := os.MkdirTemp("", "keelwright-demo-")
	if err != nil {
		return err
	}
	d := &demo{screen: screen{w: w, colour: colour}}
	fmt.Fprintf(w, "%s: one change across many services, all or nothing, even if the coordinator dies.\n", d.paint(bold, "Keelwright"))
	err = d.play(ctx, binary, dir)
	if ctx.Err() != nil {
		err = errors.New("the demo was interrupted")
	}
	if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
		return err
	}
	fmt.Fprintf(w, "\nEverything is stopped and cleaned up. To program against a local cluster:\n\n   %s\n", d.paint(bold, "go run ./cmd/keelwright dev"))
	fmt.Fprintf(w, "\nThat was a gentle load on a perfect network. To add packet loss and peak load:\n\n   %s\n",
		d.paint(bold, "go run ./cmd/keelwright-lab run scenarios/peak.toml --out out/peak"))
	return nil
}

func (d *demo) play(ctx context.Context, binary, dir string) (err error) {
	d.step("Start three acceptors and four services, each a process with its own files")
	var names []string
	for _, s := range services {
		names = append(names, s.name)
	}
	if d.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: binary, Dir: dir, Services: names}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Stop()) }()
	// A service drains before it exits, for which it needs the acceptors.
	defer d.stopServices()
	if err := d.startServices(ctx, names); err != nil {
		return err
	}
	dialing, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	if d.desk.client, err = keelwright.Dial(dialing, d.cluster.Client()); err != nil {
		return err
	}
	defer d.desk.client.Close()
	d.desk.committed = make(map[keelwright.ID]int64)

	if err := d.bookTwo(ctx); err != nil {
		return err
	}
	if err := d.bookThroughAKill(ctx); err != nil {
		return err
	}
	return d.checkBooks(ctx)
}

func (d *demo) startServices(ctx context.Context, names []string) error {
	for i, p := range d.cluster.Acceptors {
		d.line("%-10s  %s  votes on %s", p.Name, d.paint(dim, fmt.Sprintf("pid %-7d", p.PID())), d.cluster.Issuer.Acceptors[i].Address)
	}
	for _, s := range services {
		p, err := d.cluster.Spawn(s.name, "demo", "service", s.name, string(d.cluster.Folder))
		if err != nil {
			return err
		}
		d.participants = append(d.participants, p)
		d.line("%-10s  %s  owns the %s", p.Name, d.paint(dim, fmt.Sprintf("pid %-7d", p.PID())), s.stock)
	}
	return d.cluster.Await(ctx, names...)
}

// stopServices leaves any failure for the cluster's Stop to report.
func (d *demo) stopServices() {
	var wg sync.WaitGroup
	for _, p := range d.participants {
		wg.Go(func() { _ = p.Stop() })
	}
	wg.Wait()
}

func (d *demo) bookTwo(ctx context.Context) error {
	d.step("Book freight: all four services apply a booking, or none does")
	r := d.bookUntilHeard(ctx, booking{Containers: 3})
	if r.err != nil {
		return fmt.Errorf("the first booking should have committed: %w", r.err)
	}
	d.line("booking %s   %s in %s: 3 slots, 3 spaces, 3 permits and $%s", short(r.id), d.paint(green, "committed"), millis(r.wait), thousands(3*dollarsPerContainer))

	r = d.bookUntilHeard(ctx, booking{Containers: 40, Unfunded: true})
	aborted, ok := errors.AsType[*keelwright.AbortedError](r.err)
	if !ok {
		return fmt.Errorf("billing should have declined the second booking, but the answer was: %v", r.err)
	}
	d.line("booking %s   %s in %s: %s says %q", short(r.id), d.paint(yellow, "aborted"), millis(r.wait), aborted.Service, aborted.Reason)
	return nil
}

// bookUntilHeard books again, and says so, when the answer is not the services' own. On a slow
// machine any booking may be refused or aborted.
func (d *demo) bookUntilHeard(ctx context.Context, b booking) receipt {
	for giveUp := time.Now().Add(6 * waitLimit); ; {
		r := d.desk.book(ctx, b, nil)
		aborted, ok := errors.AsType[*keelwright.AbortedError](r.err)
		unheard := errors.Is(r.err, keelwright.ErrRefused) || ok && aborted.Cause != keelwright.CauseDeclined
		if !unheard || time.Now().After(giveUp) || sleep(ctx, tick) != nil {
			return r
		}
		d.line("%s", d.paint(dim, fmt.Sprintf("%v; booking again", r.err)))
	}
}

func (d *demo) bookThroughAKill(ctx context.Context) error {
	d.step(fmt.Sprintf("Book %d a second, and kill a coordinator in mid-vote", bookingsPerSecond))
	d.line("%s", d.paint(dim, fmt.Sprintf("%5s  %-9s  %-27s  %7s  %7s  %12s", "time", "acceptors", "committed per second", "aborted", "refused", "longest wait")))
	d.desk.takeRecent()
	d.opened, d.last = time.Now(), time.Now()
	defer d.inspections.Wait()
	defer d.desk.open(ctx)()

	if err := d.watch(ctx, 3); err != nil {
		return err
	}
	k, err := d.killMidVote(ctx)
	if err != nil {
		return err
	}
	if err := d.watch(ctx, 5); err != nil {
		return err
	}
	if err := d.reportOrphans(k); err != nil {
		return err
	}
	if err := d.cluster.StartAcceptor(k.acceptor); err != nil {
		return err
	}
	back := d.cluster.Acceptors[k.acceptor]
	d.gap()
	d.line("Now %s restarts from its own disk, as pid %d.", back.Name, back.PID())
	d.gap()
	if err := d.watch(ctx, 3); err != nil {
		return err
	}
	return d.cluster.Await(ctx)
}

// watch shows a line for each of the next few ticks.
func (d *demo) watch(ctx context.Context, ticks int) error {
	const barWidth = 20 // at the offered rate
	for range ticks {
		if err := sleep(ctx, tick-time.Since(d.last)); err != nil {
			return err
		}
		recent, now := d.desk.takeRecent(), time.Now()
		rate := float64(recent.committed) / now.Sub(d.last).Seconds()
		d.last = now
		var lights []string
		for _, p := range d.cluster.Acceptors {
			if p.Running() {
				lights = append(lights, d.paint(green, "●"))
			} else {
				lights = append(lights, d.paint(red, "✗"))
			}
		}
		bar := strings.Repeat("▇", min(int(rate/bookingsPerSecond*barWidth+0.5), barWidth+2))
		d.line("%4.1fs  %s      %4.0f %s  %7d  %7d  %12s", now.Sub(d.opened).Seconds(), strings.Join(lights, " "),
			rate, d.paint(green, fmt.Sprintf("%-*s", barWidth+2, bar)), recent.aborted, recent.refused, millis(recent.longestWait))
	}
	return nil
}

func (d *demo) checkBooks(ctx context.Context) error {
	d.step("Stop the services, and check their books against what the client was told")
	if d.desk.failure != nil {
		return fmt.Errorf("a booking was left without an outcome: %w", d.desk.failure)
	}
	d.stopServices()
	var containers int64
	for _, n := range d.desk.committed {
		containers += n
	}
	total := d.desk.total
	d.line("%-8s %6s committed %11s containers; %s aborted, %s refused, none unknown", "client",
		thousands(total.committed), thousands(containers), thousands(total.aborted), thousands(total.refused))
	for _, s := range services {
		b, err := s.readBooks(ctx, d.cluster.Folder)
		if err != nil {
			return err
		}
		if err := s.audit(b, d.desk.committed); err != nil {
			return fmt.Errorf("the books do not balance: %w", err)
		}
		d.line("%-8s %6s applied   %11s %-18s %d locks held  %s", s.name, thousands(len(b.applied)), thousands(b.taken), s.stock, b.held, d.paint(green, "✓"))
	}
	d.gap()
	d.line("%s Every service applied each committed booking once, and no other.", d.paint(green, "The books balance."))
	return nil
}
