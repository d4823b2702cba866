package protocol

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

// Whatever a client or a participant makes an acceptor do or keep is charged to its credential,
// however many sessions it comes through. Nothing here bears on safety: a request that goes beyond
// an account's share is refused, delayed or ignored, and is counted.

// An account is what one credential is using.
type account struct {
	credential
	tag        uint32 // a hash of the credential; see [Inquiry]
	sessions   int
	turnedAway uint64
	shownUntil Time // as an offender

	// Its parts of the coordinator's pools; see admission.go.
	inFlight, bytes, coordinations int
	atService                      []int // by service number

	crowding   map[Epoch]int // what it has added to each epoch since that became crowded
	claims     budget        // see expiry.go
	relays     budget        // see relay.go
	recoveries               // see orphans.go
	lookups                  // see lookups.go
}

type credential struct{ holder, key string }

// Rationed counts the requests of this boot that went beyond their credential's share.
type Rationed struct {
	Submissions uint64 // refused, because it had filled an epoch
	Recoveries  uint64 // requests that would have begun one, and were ignored
	Lookups     uint64 // ignored, because too many were waiting for the archive
	Reports     uint64 // of a higher ballot, which were ignored
	Claims      uint64 // Settled messages that were ignored
	Calls       uint64 // requests and responses that were not passed on to a full link
}

// openAccount returns the account for a new session.
func (a *Acceptor) openAccount(who Identity) *account {
	name := credential{who.Holder, who.Key}
	acct := a.accounts[name]
	if acct == nil {
		acct = &account{credential: name, crowding: map[Epoch]int{}, recoveries: recoveries{recovering: map[Epoch]int{}, adopted: map[Epoch]int{}}}
		acct.tag = crc32.ChecksumIEEE([]byte(who.Holder + who.Key))
		a.accounts[name] = acct
	}
	acct.sessions++
	return acct
}

// turnAway counts a request against its sender, and in one of the totals.
func (a *Acceptor) turnAway(acct *account, total *uint64) {
	acct.turnedAway, acct.shownUntil = acct.turnedAway+1, a.now+offenderMemory
	*total++
}

// pruneAccounts forgets an account only once a new one would be no better, so that nothing is
// gained by reconnecting.
func (a *Acceptor) pruneAccounts() {
	for name, acct := range a.accounts {
		maps.DeleteFunc(acct.adopted, func(e Epoch, _ int) bool { return !a.unheardOf(e) })
		maps.DeleteFunc(acct.crowding, func(e Epoch, _ int) bool { return a.series[e.Series].Closed.has(e.Number) })
		keptUntil := max(acct.shownUntil, acct.claims.paidUntil, acct.relays.paidUntil, acct.ballots.paidUntil, acct.vetoes.paidUntil, acct.reads.paidUntil)
		if acct.sessions+acct.coordinations+acct.queued+len(acct.crowding)+len(acct.adopted) == 0 && keptUntil <= a.now {
			delete(a.accounts, name)
		}
	}
}

// A pool is something that anybody may use while there is enough. When there is not, an account
// that has less than an equal share may still have more, so that one which floods cannot shut
// another out. The total may thereby pass its limit, until the one that floods has drained.
type pool struct {
	total   int
	holders int // accounts that have some
}

// add changes one account's part.
func (p *pool) add(part *int, n int) {
	if *part == 0 {
		p.holders++
	}
	p.total, *part = p.total+n, *part+n
	if *part == 0 {
		p.holders--
	}
}

// withinShare reports whether an account's part may grow by n and be no more than an equal share.
func (p *pool) withinShare(part, n, limit int) bool {
	holders := p.holders
	if part == 0 {
		holders++
	}
	return part+n <= limit/holders
}

// A rate allows a burst of units at once, and after that one in each interval.
type rate struct {
	burst    int
	interval time.Duration
}

// A budget is one account's use of a rate. It may go into debt.
type budget struct{ paidUntil Time }

func (b *budget) left(now Time, r rate) int {
	return r.burst - int(max(b.paidUntil-now, 0)/r.interval)
}

func (b *budget) spend(now Time, r rate, units int) {
	b.paidUntil = max(b.paidUntil, now) + time.Duration(units)*r.interval
}

// CredentialStatus is a credential that has gone beyond its share.
type CredentialStatus struct {
	Holder, Key        string
	Sessions, InFlight int
	TurnedAway         uint64
}

// A [Status] names at most maxOffenders, each until offenderMemory after it was last turned away.
const maxOffenders, offenderMemory = 16, 10 * time.Minute

// offenders lists the credentials that have had the most turned away.
func (a *Acceptor) offenders() (all []CredentialStatus) {
	for _, acct := range a.accounts {
		if a.now < acct.shownUntil {
			all = append(all, CredentialStatus{acct.holder, acct.key, acct.sessions, acct.coordinations, acct.turnedAway})
		}
	}
	slices.SortFunc(all, func(x, y CredentialStatus) int {
		return cmp.Or(cmp.Compare(y.TurnedAway, x.TurnedAway), cmp.Compare(x.Holder, y.Holder), cmp.Compare(x.Key, y.Key))
	})
	return all[:min(len(all), maxOffenders)]
}
