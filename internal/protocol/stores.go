package protocol

// This file is what is said and saved about the services' stores. Package identity has the rules.

// A StoreID is a random number that is kept with a store's data.
type StoreID uint64

// ShardedMask turns a store's number into the one under which it is served as a shard, and back.
const ShardedMask = 0x5348415244454400

// Data is the same for both of those numbers.
func (id StoreID) Data() StoreID { return min(id, id^ShardedMask) }

// Disputed takes the place of a store that has lost something, or of two that have been served in one generation.
// Only an operator can tell which data are right, so none is served.
const Disputed StoreID = 0

// A Binding gives a service's name to a store. Only an operator raises its generation.
type Binding struct {
	Service    string
	Generation uint64
	Store      StoreID
	Confirmed  bool // otherwise it is only one acceptor's offer
}

// A MarkState only ever rises.
type MarkState uint8

// The states, in order.
const (
	Asking     MarkState = iota // to be served
	Foreign                     // a process that serves has not found the mark in its store
	Vouched                     // or has found it
	Serving                     // the acceptors give work only in this state
	Superseded                  // another has taken the writer's place, and has its mark
	Waived                      // or lacks it, by an operator's word
)

// A StoreMark says that a store's floor in the series Writer has reached Count. Only one process writes in that series.
type StoreMark struct {
	Writer     SeriesID
	Count      uint32
	State      MarkState
	Generation uint64 // in which the writer was accepted
	GivenUp    Past   // the epochs from before an operator's word, in which the writer prepares nothing

	// Filled in by the acceptor.
	Judge   SeriesID // the writer who gave it its state, if that was another
	Service string
	Live    bool // in a Board: the writer is connected, and answers
}

// Floor is the mark as a store keeps it.
func (m StoreMark) Floor() Epoch { return Epoch{m.Writer, m.Count} }

// MarkSeries makes a series for marks from a random number. Its opener is a member that no group has.
func MarkSeries(random uint64) SeriesID { return SeriesID(random | 0xffff<<48) }

// IsMark reports whether a series is one for marks.
func (s SeriesID) IsMark() bool { return s == MarkSeries(uint64(s)) }

// A MetService is one that has connected to some acceptor, with the key that it used.
type MetService struct{ Name, Key string }

type (
	// Claim asks for a participant's store to be given the names of all its services.
	Claim struct {
		Store      StoreID
		Generation uint64
		Confirmed  bool // a majority has named the store
	}

	// Bound answers a Claim, and is sent again whenever the answer changes. It has the binding of a service that
	// belongs to another store if there is one. Its generation is the highest of any of them. If all are the
	// participant's own, it is confirmed only if each is.
	Bound struct {
		Version uint32 // of the answer, within its session
		Binding
		SecondShard string // of one of the services, if another store has that name
	}

	// Bindings is a record of the log, and is how acceptors pass on the bindings that are confirmed.
	Bindings struct{ All []Binding }

	// Post is all that a participant has to say of marks. It replaces any with a lower version.
	Post struct {
		Version uint32
		Own     StoreMark
		Others  []StoreMark // by writer, with the states that it has found them to have, and any counts that it found before it raised its own
		Former  SeriesID    // the mark under which it last served, if it has drawn another
		Lacks   SeriesID    // if not 0, it has served, and its store lacks something that this writer wrote
		Failing bool        // the store does not answer, so another replica would serve better
		Doubted Epochs      // its mark covers no commit of these, since it lacks a part there whose outcome it awaits
		Awaited bool        // a write waits for this count to be on disk
		Unnamed bool        // it serves, but begins no work until a wide quorum has saved that

		// These differ for each acceptor.
		Check  uint32 // rises whenever it wants [Commits]
		Covers uint64 // it had been told this position before it raised its mark
		Vetted uint32 // as [Show.Board], for any part with an [UnlistedVote] under this mark

		// That check needs no part that has only been shown, nor one with an UnlistedVote under this mark.
		Routine bool

		// It reaches too few of this group to [Show] a part. Unlike one that is failing, it can still say what it has applied.
		// A replica that is draining says the same, since all that follows is that others are preferred.
		InMinority bool
	}

	// Board has the marks of a participant's services, and is sent again whenever they change.
	Board struct {
		Version uint32 // of the board, within its session
		Post    uint32 // the version of the post that it has taken in, and saved
		Marks   []StoreMark
		NewDisk bool // its disk began empty, and has yet to be told of every name by all the other members
		Lists   bool // it would list the participant's parts for a coordinator, and soon; see [ListParts]

		// The last version of this board, if any, that was made while its disk was partial; see [Hello]. No [Commits] that
		// goes with that version or an earlier one shows that a store lacks nothing.
		PartialUpTo uint32
	}

	// Commits is one piece of the answer to [Post.Check]: every part that the acceptor knows the participant's services to
	// have voted for, and that no mark covers.
	Commits struct {
		Check    uint32
		Board    uint32 // the version of the board that has those marks
		By       Incarnation
		Position uint64 // in the acceptor's log, up to which the answer goes
		Total    uint32 // of the parts in all the pieces
		Parts    []Part
		Shown    bool    // those in this piece have been shown, and may never have had a vote
		Current  []Epoch // above those in use in the latest series, if an operator has ever given the services a word
	}

	// Cover asks a participant to raise its mark, so that the acceptor can drop its services' commits up to a position.
	Cover struct {
		Position uint64
		Leaders  []Incarnation // the acceptors that proposed them, with 0 for any that is not known
	}

	// Show asks an acceptor to list a part that the participant's store holds, before any vote for it is sent.
	Show struct {
		Part
		Roster Roster // which proves that the service takes part
		Board  uint32 // the latest version whose writers' marks have all been found in that store
	}

	// Shown answers a Show, once the part is listed on disk or its outcome is known.
	Shown struct{ Part }

	// Entrust is the next piece of what one acceptor gives another to keep.
	Entrust struct {
		Number   uint64 // within its session
		Bindings []Binding
		Marks    []StoreMark
		Commits  []Request // as the log has them
		Services []MetService

		Last  bool // the sender has now given all that it has of the stores' record
		Whole bool // and its own disk was not partial

		// If there is a position, the sender has now given all of that service's commits up to there, and wants [Covered].
		Service  string
		Position uint64
	}

	// Entrusted says that a piece is on disk.
	Entrusted struct{ Number uint64 }

	// Covered says that these marks cover the commits which were entrusted, but for those of the doubted epochs.
	Covered struct {
		Service  string
		Position uint64
		Doubted  Epochs
		Marks    []StoreMark
	}

	// Marks is a record of the log, and is how acceptors pass marks on.
	Marks struct{ All []StoreMark }
)

func (Claim) message()    {}
func (Bound) message()    {}
func (Bindings) message() {}
func (Post) message()     {}
func (Board) message()    {}
func (Commits) message()  {}
func (Cover) message()    {}
func (Show) message()     {}
func (Shown) message()    {}
func (Marks) message()    {}

func (Entrust) message()   {}
func (Entrusted) message() {}
func (Covered) message()   {}
