package server

import (
	"cmp"
	"crypto/tls"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/history"
	"github.com/keelwright/keelwright/internal/pki"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
)

const (
	// A service repeats its report while it is in trouble, so one that is older has been overtaken.
	troubleMemory = 5 * time.Second

	// A peer that is turned away keeps dialling. Its name may be of its own invention, so their number is bounded.
	rejectionMemory = time.Minute
	maxRejections   = 64
)

// telemetry keeps what clients and services report, and who could not connect. The link's shards fill it, so the state
// machine pays nothing. It is safe for concurrent use.
type telemetry struct {
	tries *history.History          // apart from the coordinator's own, which a client must not be able to push out
	known func(service string) bool // only such a name may become a metric's label

	mu         sync.Mutex
	failures   map[string]map[string]uint64 // by service, and then by cause
	givenUp    admin.GivenUp
	trouble    map[*route]trouble
	rejections map[string]rejection // by holder
}

type trouble struct {
	protocol.Telemetry
	services []string
	at       time.Time
}

type rejection struct {
	admin.Rejected
	at time.Time
}

func newTelemetry(known func(string) bool) *telemetry {
	return &telemetry{tries: history.New(), known: known, failures: map[string]map[string]uint64{}, trouble: map[*route]trouble{}, rejections: map[string]rejection{}}
}

// take believes a peer only about the services that its credential names.
func (t *telemetry) take(from *route, report protocol.Telemetry) {
	who := from.who
	t.mu.Lock()
	defer t.mu.Unlock()
	if who.Role == protocol.RoleParticipant {
		t.trouble[from] = trouble{protocol.Telemetry{Unapplied: report.Unapplied, UnappliedTotal: report.UnappliedTotal, StoreError: report.StoreError, Restored: report.Restored}, who.Services, time.Now()}
	}
	if who.Role != protocol.RoleClient || who.LookupsOnly {
		return
	}
	t.givenUp.Declined += report.Declined
	t.givenUp.Failed += report.Failed
	for i := range report.Tries {
		report.Tries[i].Client = strings.TrimPrefix(who.Holder, "client/")
		t.tries.Add(&report.Tries[i])
	}
	for _, f := range report.Failures {
		if !t.known(f.Service) || len(who.Services) > 0 && !slices.Contains(who.Services, f.Service) {
			f.Service = ""
		}
		if t.failures[f.Service] == nil {
			t.failures[f.Service] = map[string]uint64{}
		}
		t.failures[f.Service][f.Cause.String()] += f.Count
	}
}

func (t *telemetry) forget(r *route) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.trouble, r)
}

func (t *telemetry) reject(id pki.Identity, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire()
	holder := printable.String(id.Role.String() + "/" + id.Name)
	if _, again := t.rejections[holder]; again || len(t.rejections) < maxRejections {
		t.rejections[holder] = rejection{admin.Rejected{Holder: holder, Reason: printable.String(err.Error())}, time.Now()}
	}
}

// watchHandshakes has a listener's configuration tell of each certificate that it turns away.
func (t *telemetry) watchHandshakes(cfg *tls.Config) *tls.Config {
	forClient := cfg.GetConfigForClient
	cfg.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		inner, err := forClient(hello)
		if err != nil {
			return nil, err
		}
		watched := inner.Clone()
		watched.VerifyConnection = func(s tls.ConnectionState) error {
			err := inner.VerifyConnection(s)
			if id, nameless := pki.IdentityOf(s.PeerCertificates[0]); err != nil && nameless == nil {
				t.reject(id, err)
			}
			return err
		}
		return watched, nil
	}
	return cfg
}

func (t *telemetry) expire() {
	maps.DeleteFunc(t.trouble, func(_ *route, x trouble) bool { return time.Since(x.at) > troubleMemory })
	maps.DeleteFunc(t.rejections, func(_ string, x rejection) bool { return time.Since(x.at) > rejectionMemory })
}

// unapplied returns the parts that services have lately told of, oldest first, and how many more they have.
func (t *telemetry) unapplied() (parts []admin.Unapplied, more int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire()
	for _, x := range t.trouble {
		more += max(int(x.UnappliedTotal)-len(x.Unapplied), 0)
		for _, u := range x.Unapplied {
			if slices.Contains(x.services, u.Service) {
				parts = append(parts, admin.Unapplied{ID: u.ID.Bytes(), Service: u.Service, Outcome: u.Outcome.String(), Age: u.Age + time.Since(x.at), Error: withoutText(u.Error)})
			}
		}
	}
	slices.SortFunc(parts, func(x, y admin.Unapplied) int { return cmp.Compare(y.Age, x.Age) })
	return parts, more
}

// withoutText stands in for a store's error in applying a part, which can quote a row.
func withoutText(storeError string) string {
	if storeError == "" {
		return ""
	}
	return "its store has failed: the service's log has the error"
}

// addTo completes a status that has its services.
func (t *telemetry) addTo(s *admin.Status) {
	byName := map[string]*admin.Service{}
	for i := range s.Services {
		byName[s.Services[i].Name] = &s.Services[i]
	}
	of := func(name string) *admin.Service { return cmp.Or(byName[name], new(admin.Service)) }
	parts, _ := t.unapplied()
	for _, u := range slices.Backward(parts) {
		of(u.Service).OldestUnapplied = u.Age
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, x := range t.trouble {
		for _, name := range x.services {
			of(name).StoreError = cmp.Or(printable.String(x.StoreError), of(name).StoreError)
			of(name).Restored = of(name).Restored || slices.Contains(x.Restored, name)
		}
	}
	for name, counts := range t.failures {
		of(name).FailedTries = maps.Clone(counts)
	}
	s.FailedTries, s.GivenUp = maps.Clone(t.failures[""]), t.givenUp
	for _, holder := range slices.Sorted(maps.Keys(t.rejections)) {
		s.CannotConnect = append(s.CannotConnect, t.rejections[holder].Rejected)
	}
}
