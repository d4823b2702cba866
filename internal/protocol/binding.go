package protocol

// One name has one store. A replica's vetoes and answers speak for its whole service, which is right only if
// all of them share their data. So each store has an identity, and the acceptors save which store has each name.
//
// An acceptor offers a name to the first store that claims it, and to no other in that generation. A participant
// does nothing for the acceptors until a majority of a group names its store, and two stores cannot both have
// that. It then confirms the claim, again on every connection. What is confirmed replaces any offer, and is
// passed on to every acceptor, so one that offered the name wrongly, or has lost its disk, is soon put right.
//
// An operator raises the generation, to give a name to another store. So can a thief. A binding therefore notes the
// key that made it. Once that is revoked as stolen, the next generation goes to the bound store if that is connected
// with a good key, and otherwise to the first that has had the name before. An empty store does not get it, since the
// stolen key may just as well have been the right store's own. A key that was merely replaced changes nothing.

// A StoreID is a random number that is kept with a store's data.
type StoreID uint64

// Disputed takes the place of a store if two have been served in one generation. That takes a bad disk and an
// acceptor that never heard of the first, or a fork; see [StoreMark]. Nobody can tell which is right, so neither is served.
const Disputed StoreID = 0

// A Binding gives a service's name to a store.
type Binding struct {
	Service    string
	Generation uint64
	Store      StoreID
	Confirmed  bool // otherwise it is only one acceptor's offer

	// The key of the credential that made it, and in a dispute the other side's.
	Key, RivalKey string
}

// Merge returns what holds once news of the same service has been taken in.
func (b Binding) Merge(news Binding) Binding {
	switch {
	case news.Generation < b.Generation:
	case news.Generation > b.Generation, news.Confirmed && !b.Confirmed:
		return news
	case !news.Confirmed || news.Store == b.Store || b.Store == Disputed:
	case news.Store == Disputed:
		return news
	default:
		b.Store, b.RivalKey = Disputed, news.Key
	}
	return b
}

type (
	// Claim asks for a participant's store to be given the names of all its services.
	Claim struct {
		Store      StoreID
		Generation uint64
		Confirmed  bool // a majority has named the store
		Served     bool // the store has had the name before; see [ServedMark]
	}

	// Bound answers a Claim, and is sent again whenever the answer changes. It has the binding of a service that
	// belongs to another store if there is one, and otherwise that with the highest generation.
	Bound struct {
		Version uint32 // of the answer, within its session
		Binding
	}

	// Bindings is a record of the log, and is how acceptors pass on the bindings that are confirmed.
	Bindings struct{ All []Binding }
)

func (Claim) message()    {}
func (Bound) message()    {}
func (Bindings) message() {}
