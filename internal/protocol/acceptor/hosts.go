// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The services that one credential names run in the same processes, and their work waits in the same queues. A limit
// must see the whole of a queue to control it. Each of a dozen services has so little in flight that its limit takes
// a long wait for a slow handler, and rises. So those services also share one limit, which is called their host's.
// Any prompt vote raises it, so one slow service does not hold back its neighbours. See journal/saturated-hosts.md.

// host gives a new session's services the limit that its credential's services share.
func (ps *peers) host(s *session) {
	var shared *flow.Limit
	if len(s.Services) > 1 {
		if s.account.hosting == nil {
			s.account.hosting = new(flow.NewLimit(flow.RestingPerHost))
		}
		shared = s.account.hosting
	}
	for _, name := range s.Services {
		svc := ps.service(name)
		svc.addAtHost(-svc.atHost)
		svc.host, svc.account = shared, s.account
		svc.addAtHost(svc.limit.Total)
	}
}

func (svc *service) addAtHost(n int) {
	if svc.host != nil {
		svc.host.Add(&svc.atHost, n)
	}
}

// limits yields those that time the service's votes.
func (svc *service) limits(yield func(*flow.Limit) bool) {
	if yield(&svc.limit) && svc.host != nil {
		yield(svc.host)
	}
}

// hostAdmits reports whether an account that has part of the service's work may add to it. A full host is shared
// equally among its services, and each service's share among the accounts, so a flood shuts out neither.
func (svc *service) hostAdmits(now protocol.Time, part int) bool {
	return svc.host == nil || svc.host.Admits(now, svc.atHost, 0) || svc.limit.Fits(part, 1, svc.host.Share(svc.atHost, svc.host.Max))
}
