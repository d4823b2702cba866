package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/issuer"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/server"
)

// A fleet's machines from firstSpare on are its spares.
const firstSpare = 100

func (c *fleet) serveSpare(n int, flags string) {
	c.run(firstSpare+n, fmt.Sprintf("serve --spare -p c/spare-0-%d/acceptor.toml %s", n, flags))
}

func (c *fleet) awaitSeat(acceptor int, holder string) {
	c.Helper()
	c.eventually(fleetStatus+" --timeout 1s", fmt.Sprintf("The seat of acceptor %d has been given to %s.", acceptor, holder))
	c.awaitCaughtUp()
}

func (c *fleet) erase(path string) {
	if err := os.RemoveAll(filepath.Join(c.dir, path)); err != nil {
		c.Fatal(err)
	}
}

// This follows "Spares" in docs/guides/operating.md. The service, the client and the operator keep their first profiles throughout.
func TestASpareTakesASeatAndTheMemberThatLostItBecomesOne(t *testing.T) {
	c := newFleetWith(t, 6, "--spare-after 4s --retention 2h", "east", "west", "north")
	defer c.participate("yard.toml", nil)()
	client := c.dial("client.toml")
	commits := []keelwright.ID{c.commit(client)}

	c.signal(1, syscall.SIGSTOP)
	c.eventually(fleetStatus+" --timeout 1s", "The seat of acceptor 1 is empty, and no spare waits")
	c.ok("issue spare "+c.spare[0]+"@east --authority c/authority.toml", "c/spare-0-0/acceptor.toml")
	c.serveSpare(0, "--metrics "+c.spare[1])
	c.awaitSeat(1, "spare-0-0")
	c.ok(fleetStatus, "but not the zone east", c.spare[0]+"@east")
	if all := c.ok(fleetStatus + " --json"); strings.Count(all, fmt.Sprintf(`"retention_ns": %d`, 2*time.Hour)) != 6 {
		t.Errorf("the spare has not taken its group's retention:\n%s", all)
	}
	commits = append(commits, c.commit(client))

	// The suspicion was false. The old machine waits as a spare, and gets the seat back because east has three.
	c.signal(1, syscall.SIGCONT)
	c.awaitSeat(1, "acceptor-1")
	c.eventually(fleetStatus, "spare-0-0 waits for a seat in group 0, at "+c.spare[0]+"@east")
	c.ok(fleetStatus, "or any one zone")
	c.get("http://"+c.spare[1]+"/readyz", http.StatusOK, "ok")
	c.get("http://"+c.spare[1]+"/metrics", http.StatusOK, `keelwright_standby{group="0",spare="spare-0-0"} 1`)

	// Two machines change seats, and get new keys there.
	c.kill(0)
	c.awaitSeat(0, "spare-0-0")
	c.serve(0, "")
	c.eventually(fleetStatus, "acceptor-0 waits for a seat")
	c.fails("replace c --acceptor 0 --with "+c.spare[2], "waits as a spare now") // ops-32009
	c.kill(3)
	c.awaitSeat(3, "acceptor-0")
	c.fails("replace c --acceptor 0 --with "+c.spare[2], "has the seat of acceptor 3 now")
	c.ok("rotate c/acceptor-0/acceptor.toml c/spare-0-0/acceptor.toml --authority c/authority.toml")
	c.eventually("revoke --replaced --authority c/authority.toml", "saved by acceptors 0, 1, 2, 3, 4, 5")

	// Each keeps its seat through a restart, and through the loss of its disk. The group then survives two more deaths.
	c.kill(0)
	c.serve(0, "")
	c.awaitCaughtUp()
	c.kill(firstSpare)
	c.erase("c/spare-0-0/data")
	c.serveSpare(0, "")
	c.awaitSeat(0, "spare-0-0")
	c.kill(2)
	c.kill(5)
	commits = append(commits, c.commit(client))
	for _, id := range commits {
		c.mustStillBeCommitted(id)
	}

	// A profile that lists only a machine that has moved still leads to the group.
	c.commit(c.dialOnly("client.toml", 0))
}

func (c *fleet) dialOnly(profile string, acceptor int) *keelwright.Client {
	return c.dial(c.listOnly(profile, acceptor))
}

// listOnly returns the path of a copy of a profile that leaves out all but one acceptor.
func (c *fleet) listOnly(profile string, acceptor int) string {
	seeded := must(config.Load(filepath.Join(c.dir, profile)))
	seeded.Acceptors = seeded.Acceptors[acceptor:][:1]
	path := fmt.Sprintf("only-%d-%s", acceptor, strings.ReplaceAll(profile, "/", "-"))
	if err := seeded.Save(filepath.Join(c.dir, path)); err != nil {
		c.Fatal(err)
	}
	return path
}

func TestASpareJoinsALaterGroupWithAnExternalCertificateAndRetiresWithIt(t *testing.T) {
	c := newFleetWith(t, 4, "--spare-after 3s")
	ca, addresses := issuer.New(), must(localcluster.FreeAddresses(6))
	if err := (issuer.Files{"roots.crt": ca.Root}).Write(c.dir); err != nil {
		t.Fatal(err)
	}
	c.ok("trust-issuer --trust-domain example.com --bundle roots.crt" + withAuthority)
	c.ok("rotate c/admin.toml c/client.toml c/services/yard.toml c/acceptor-0/acceptor.toml c/acceptor-1/acceptor.toml c/acceptor-2/acceptor.toml c/acceptor-3/acceptor.toml" + withAuthority)
	const status = "status -p c/admin.toml"
	defer c.participate("c/services/yard.toml", nil)()
	add := func(first int, places []string) {
		line := "add c --acceptors " + strings.Join(places, ",")
		c.interrupt(line, "starting")
		for i := range places {
			c.serve(first+i, "")
		}
		c.ok(line, "is taking transactions")
	}
	add(16, addresses[:4])

	c.fails("issue spare "+addresses[4]+withAuthority, "give the spare's with --group")
	c.ok("issue spare " + addresses[4] + " --group 1" + withAuthority)
	c.ok("pem-profile c/spare-1-0/acceptor.toml -o spare/profile.toml" + withAuthority)
	files := ca.Issue("spiffe://example.com/keelwright/"+must(config.Load(filepath.Join(c.dir, "admin.toml"))).Cluster+"/spare/spare-1-0", issuer.NewKey())
	files["ca.crt"] = ca.Root
	if err := files.Write(filepath.Join(c.dir, "spare")); err != nil {
		t.Fatal(err)
	}
	c.run(firstSpare, "serve --spare -p spare/profile.toml")
	c.kill(17)
	c.eventually(status, "The seat of acceptor 17 has been given to spare-1-0.")
	id := c.commit(c.dial("c/client.toml"))

	add(32, addresses[5:])
	c.eventually("retire c --group 1", "acceptor/acceptor-19, spare/spare-1-0")
	if outcome, err := c.dial("c/client.toml").Lookup(c.ctx, id); outcome != keelwright.Committed {
		t.Errorf("%v was committed, and is now %v (%v)", id, outcome, err)
	}
}

// adopt-2. The systemd unit keeps the profile on the data's disk.
func TestAnAcceptorThatLostItsDiskAndItsProfileReturnsAtItsAddress(t *testing.T) {
	c := newFleetWith(t, 4, "--spare-after 2s")
	addresses := must(config.Load(filepath.Join(c.dir, "client.toml"))).Acceptors
	defer c.participate("yard.toml", nil)()
	id := c.commit(c.dial("client.toml"))

	c.kill(0)
	c.erase("c/acceptor-0")
	c.ok("issue spare " + addresses[0].Address + " --authority c/authority.toml")
	c.serveSpare(0, "")
	c.awaitSeat(0, "spare-0-0")

	// From then on the folder's profiles list the spare, and one that lists nothing else will do.
	c.ok("revoke acceptor/acceptor-0 --authority c/authority.toml")
	c.commit(c.dialOnly("c/client.toml", 0))

	c.kill(1)
	c.erase("c/acceptor-1/data")
	c.run(1, "serve --spare -p c/acceptor-1/acceptor.toml")
	c.awaitCaughtUp()

	c.kill(2)
	c.erase("c/acceptor-2")
	replace := "replace c --acceptor 2 --with " + addresses[2].Address
	c.interrupt(replace, "starting")
	c.serve(2, "-replacement-1")
	c.ok(replace, "has caught up")
	c.awaitCaughtUp()

	c.kill(3)
	c.commit(c.dial("client.toml"))
	c.mustStillBeCommitted(id)
}

// core-20001. The client's first profile is the control, since its entries name machines by their credentials.
func TestAProfileThatListsSeatsFindsTheirMachinesInOthers(t *testing.T) {
	c := newFleetWith(t, 4, "--spare-after 2s")
	defer c.participate("yard.toml", nil)()
	c.ok("issue spare " + c.spare[0] + withAuthority)
	c.serveSpare(0, "")
	c.kill(0)
	c.awaitSeat(0, "spare-0-0")
	c.serve(0, "")
	c.kill(1)
	c.awaitSeat(1, "acceptor-0")
	c.serve(1, "")

	// Any revocation writes those two seats into the folder's profiles. Both of their machines then move on.
	c.ok("issue client trial yard" + withAuthority)
	c.ok("revoke client/trial" + withAuthority)
	c.kill(0)
	c.awaitSeat(1, "acceptor-1")
	c.serve(0, "")
	c.kill(firstSpare)
	c.awaitSeat(0, "acceptor-0")
	c.serveSpare(0, "")
	c.kill(2)
	c.awaitSeat(2, "spare-0-0")

	c.commit(c.dialOnly("client.toml", 1))
	for seat := range 2 {
		c.ok("status -p "+c.listOnly("c/admin.toml", seat), "4 of 4 acceptors are serving")
		c.commit(c.dialOnly("c/client.toml", seat))
	}
}

func TestASparesCredentialTakesNoSeatThatWasNotGiven(t *testing.T) {
	c := newFleet(t, 4)
	address := must(config.Load(filepath.Join(c.dir, "client.toml"))).Acceptors[3].Address
	c.kill(3)
	c.ok("issue spare " + address + " --authority c/authority.toml")
	spare := must(config.Load(filepath.Join(c.dir, "c/spare-0-0/acceptor.toml")))

	// It runs as if it had been given the seat whose address it has, so it both dials and is dialled.
	layout := spare.Layout()
	layout.Groups[0] = layout.Groups[0].With(layout.Groups[0].Give(3, spare.Offer()))
	seat, _ := config.SeatOf(layout, spare.Identity.Machine())
	claiming := must(spare.InSeat(layout, seat))
	claiming.Server = claiming.Server.Or(config.DefaultSettings)
	ctx, stop := context.WithCancel(c.ctx)
	ended := make(chan error)
	go func() { ended <- server.Run(ctx, claiming, server.Options{RejoinIfEmpty: true}) }()
	c.eventually(fleetStatus, "acceptor-3 cannot connect")
	c.ok(fleetStatus, "3 of 4 acceptors are serving", config.ErrNoSeat.Error())
	operator := must(admin.NewClient(must(config.Load(filepath.Join(c.dir, "admin.toml")))))
	if operator.Status(c.ctx); operator.Layout().Groups[0].Hosts[3] != (protocol.Host{Address: address}) {
		t.Errorf("the layout is now %+v", operator.Layout())
	}
	if stop(); <-ended != nil {
		t.Error("the spare did not run until it was stopped")
	}
	if _, err := keelwright.Dial(c.ctx, spare.Path()); err == nil {
		t.Error("a spare's profile may be a client's")
	}
}

// core-20005.
func TestASpareWhoseDiskIsFullTakesNoSeatUntilItHasRoom(t *testing.T) {
	c := newFleetWith(t, 4, "--spare-after 2s")
	c.ok("issue spare " + c.spare[0] + withAuthority)
	var fullFor atomic.Value // the names of the files that cannot be written
	var refusals atomic.Int32
	fullFor.Store(regexp.MustCompile("^$"))
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && fullFor.Load().(*regexp.Regexp).MatchString(filepath.Base(op.Path)) {
			refusals.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	ctx, stop := context.WithCancel(c.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := server.Run(ctx, must(config.Load(filepath.Join(c.dir, "c/spare-0-0/acceptor.toml"))), server.Options{FS: disk, Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Errorf("the spare exits: %v", err)
		}
	}()
	defer func() { stop(); <-ended }()
	const waits = "spare-0-0 waits for a seat"
	c.eventually(fleetStatus, waits)

	fullFor.Store(regexp.MustCompile("."))
	for end := time.Now().Add(30 * time.Second); strings.Contains(c.ok(fleetStatus), waits); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("a spare whose disk is full still offers itself")
		}
	}
	c.kill(0)
	c.eventually(fleetStatus+" --timeout 1s", "The seat of acceptor 0 is empty, and no spare waits")

	// There is room for its trial, and so it is given the seat, but there is none for the files of a member.
	fullFor.Store(regexp.MustCompile("^[^st]"))
	for refusals.Store(0); refusals.Load() < 3 && !t.Failed() && c.ctx.Err() == nil; {
		time.Sleep(50 * time.Millisecond)
	}
	if fullFor.Store(regexp.MustCompile("^$")); !t.Failed() {
		c.awaitSeat(0, "spare-0-0")
	}
}

func TestSparesAreRefusedInAnOddGroup(t *testing.T) {
	s := newShell(t)
	const why = "only a group of four or six can take spares"
	s.fails("init c --acceptors a:1,b:1,c:1 --spares d:1", why)
	s.fails("init c --acceptors a:1,b:1,c:1,d:1 --spares d:1", "two acceptors have the address d:1")
	s.fails("init c --acceptors a:1,b:1,c:1,d:1 --spare-after 1s", "at least 2s")
	s.found(3)
	s.fails("issue spare d:1 --authority c/authority.toml", why)
	s.fails("serve --spare -p c/acceptor-0/acceptor.toml", why)
}

// core-9001.
func TestReplacingASeatRevokesTheMachineThatHadIt(t *testing.T) {
	c := newFleetWith(t, 4, "--spare-after 2s")
	c.ok("issue spare " + c.spare[0] + withAuthority)
	c.serveSpare(0, "")
	c.kill(0)
	c.awaitSeat(0, "spare-0-0")
	c.serve(0, "")
	c.eventually(fleetStatus, "acceptor-0 waits for a seat")
	c.fails("replace c --acceptor 0 --with "+c.spare[1], "waits as a spare now") // ops-32009
	c.kill(1)
	c.awaitSeat(1, "acceptor-0")

	const replacements = 200
	for _, moved := range []struct {
		name                 string
		seat, machine, place int
	}{{"acceptor-0", 1, 0, 1}, {"spare-0-0", 0, firstSpare, 2}} {
		c.kill(moved.machine)
		replace := fmt.Sprintf("replace c --acceptor %d --with %s", moved.seat, c.spare[moved.place])
		c.interrupt(replace, "starting")
		c.run(replacements+moved.seat, fmt.Sprintf("serve -p c/acceptor-%d-replacement-2/acceptor.toml", moved.seat))
		c.ok(replace, "has caught up")
		c.awaitCaughtUp()

		c.erase("c/" + moved.name + "/data")
		c.run(moved.machine, "serve --spare -p c/"+moved.name+"/acceptor.toml")
		for !strings.Contains(c.logOf(moved.machine), "a member refuses this spare") {
			if status := c.ok(fleetStatus); strings.Contains(status, moved.name+" waits for a seat") {
				t.Fatalf("the replaced machine is welcome as a spare:\n%s", status)
			} else if c.ctx.Err() != nil {
				t.Fatal(c.logOf(moved.machine))
			}
		}
		c.kill(moved.machine)
	}
}

// core-9002 and core-9003.
func TestAWaitingSparesKeyIsRotatedLikeAnyOther(t *testing.T) {
	c := newFleetWith(t, 4, "--spare-after 2s")
	const profile, copied = "c/spare-0-0/acceptor.toml", "c/spare-0-0/next.toml"
	c.ok("issue spare " + c.spare[0] + withAuthority)
	c.serveSpare(0, "")
	c.eventually(fleetStatus, "spare-0-0 waits for a seat")

	if err := os.WriteFile(filepath.Join(c.dir, copied), must(os.ReadFile(filepath.Join(c.dir, profile))), 0o600); err != nil {
		t.Fatal(err)
	}
	c.ok("rotate " + copied + withAuthority)
	c.fails("revoke --replaced"+withAuthority, "spare/spare-0-0 still uses its old key")
	if err := os.Rename(filepath.Join(c.dir, copied), filepath.Join(c.dir, profile)); err != nil {
		t.Fatal(err)
	}
	c.eventually("revoke --replaced"+withAuthority, "saved by acceptors 0, 1, 2, 3")

	c.kill(0)
	c.awaitSeat(0, "spare-0-0")
	if status := c.ok(fleetStatus); strings.Contains(status, "revoked") {
		t.Errorf("the spare took its seat with its old key:\n%s", status)
	}
}

func TestAnEmptiedDiskJoinsAMajorityOfSpares(t *testing.T) {
	knownbug.Fails(t, "core-9004")
	c := newFleetWith(t, 4, "--spare-after 2s")
	for n := range 3 {
		c.ok("issue spare " + c.spare[n] + withAuthority)
		c.serveSpare(n, "")
		c.kill(n)
		c.awaitSeat(n, fmt.Sprint("spare-0-", n))
	}
	c.kill(3)
	c.erase("c/acceptor-3/data")
	c.run(3, "serve --spare -p c/acceptor-3/acceptor.toml")
	for !strings.Contains(c.logOf(3), "msg=serving") {
		if time.Sleep(50 * time.Millisecond); strings.Contains(c.logOf(3), "no member of the group answers") || c.ctx.Err() != nil {
			t.Fatal(c.logOf(3))
		}
	}
}
