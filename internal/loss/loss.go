// Package loss is what an operator's commands and a service say to each other about a restored store, and about keys.
// A [Question] and its [Answer] travel as JSON, in a request that an acceptor passes on. None has a payload or a result.
//
// A restore is repaired in three stages, and journal/whole-books.md has the reasons:
//
//  1. The service notes in its store that an operator has accepted a loss, and from then on reports that.
//  2. `keelwright lost` reads the service's commits from the acceptors, asks which the store lacks, and saves those in it.
//  3. Each is repaired by a transaction that has [RepairKey] as its key, or is settled by an operator.
package loss

import (
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

const repairPrefix = "keelwright/repair/"

// RepairKey is the idempotency key of the work that makes up for a lost part.
func RepairKey(lost api.ID) string { return repairPrefix + lost.String() }

// IsRepair reports whether a key is meant as one of those.
func IsRepair(key string) bool { return strings.HasPrefix(key, repairPrefix) }

// A repair's key may end in one of these, which states what key the lost transaction had. The second is followed by SERVICE/KEY.
const Unkeyed, Keyed = "/unkeyed", "/keyed/"

// A Repair is what a repair's key says.
type Repair struct {
	Lost            api.ID
	Stated          bool // whether the lost transaction had a key
	KeyService, Key string
}

// ParseRepair reads a [RepairKey], with any statement that follows it.
func ParseRepair(key string) (r Repair, err error) {
	id, _, stated := strings.Cut(strings.TrimPrefix(key, repairPrefix), "/")
	if r.Lost, err = api.ParseID(id); err != nil {
		return r, err
	}
	statement := strings.TrimPrefix(key, repairPrefix+id)
	if r.Stated = stated; !stated || statement == Unkeyed {
		return r, nil
	}
	name, keyed := strings.CutPrefix(statement, Keyed)
	if r.KeyService, r.Key, _ = strings.Cut(name, "/"); !keyed || r.KeyService == "" || r.Key == "" || IsRepair(r.Key) {
		return r, fmt.Errorf("%w: after its id, a repair's key may have only %s, or %sSERVICE/KEY with the lost transaction's own key", api.ErrInvalid, Unkeyed, Keyed)
	}
	return r, nil
}

// A Part is a commit that a store lacks. Stores keep it in this form.
type Part struct {
	ID         api.ID    `json:"id"`
	Time       time.Time `json:"time,omitzero"`    // when its epoch began, which is a little before it committed
	Client     string    `json:"client,omitempty"` // if it is empty, no acceptor knew whether there was a key
	Services   []string  `json:"services"`         // all of them, with the one that lacks it
	Key        []byte    `json:"key,omitempty"`
	KeyService string    `json:"key_service,omitempty"`
	Request    []byte    `json:"request,omitempty"` // the digest by which the key tells a retry from other work
	Restore    uint32    `json:"restore,omitempty"` // the [Restore.At] under which it was listed; an earlier release leaves that out
	State      State     `json:"state,omitempty"`
}

// A State is what has been done about a lost part.
type State string

// The states. All but the first are final.
const (
	Lost        State = "lost"
	WasRepaired State = "repaired"
	WasSettled  State = "settled" // it has been mended by hand, or needs nothing, so the transaction stands
	WasUndone   State = "undone"  // every service has lost its part, and the transaction is given up
)

// A Verb is what a [Question] asks.
type Verb string

// The verbs. Each may be repeated.
const (
	Describe   Verb = "describe" // the whole [Restore], of which every answer has the times
	Floors     Verb = "floors"   // the backup's, in each of the Series; none if they may have risen since
	Sift       Verb = "sift"     // a [Finding] for each of the IDs
	Save       Verb = "save"     // add the Parts to the store's list
	Read       Verb = "read"     // one Page of that list, which is empty beyond the last
	Close      Verb = "close"    // the list has all that will be known of the restore At
	Settle     Verb = "settle"   // the IDs need no repair
	Undo       Verb = "undo"     // the IDs are given up, unless a repair gets there first
	FreeKeys   Verb = "free"     // see [Freed]
	FindKey    Verb = "key"      // what has committed under the Key
	FindCopyOf Verb = "copy"     // the fate of a Key that the KeyService lacks; or with one of the IDs, of the key that has a copy with that
)

// A question has at most so many ids to sift. It has at most so many parts, or ids to settle, and the parts so many bytes.
const MaxSifted, MaxParts, MaxPartsBytes = 512, 64, 24 << 10

// A Question is an operator's.
type Question struct {
	Verb       Verb                `json:"verb"`
	IDs        []api.ID            `json:"ids,omitempty"`
	Parts      []Part              `json:"parts,omitempty"`
	Page       int                 `json:"page,omitempty"`
	NoStates   bool                `json:"no_states,omitempty"` // with Read, which then needs no reads of each part
	At         uint32              `json:"at,omitempty"`
	GiveUp     bool                `json:"give_up,omitempty"` // with Close, if the list has a gap
	NoKeys     bool                `json:"no_keys,omitempty"` // with Close, if it is known that no part of the list had a key here
	Series     []protocol.SeriesID `json:"series,omitempty"`
	Key        []byte              `json:"key,omitempty"`
	KeyService string              `json:"key_service,omitempty"`
}

// A Finding is what a store knows of a commit in which it had a part.
type Finding = byte

// The findings.
const (
	Has       Finding = 'h' // it holds the part, or has applied it
	Lacks     Finding = 'l'
	NoReceipt Finding = 'n' // it is below a floor, and has no receipt, which may only have expired
)

// A Restore is what a store has noted of the losses that were accepted for it. Times are in seconds since 1970.
type Restore struct {
	At     uint32 `json:"at,omitempty"`    // of the latest; 0 if there has been none
	Since  uint32 `json:"since,omitempty"` // of the earliest whose list was not closed by then
	Closed bool   `json:"closed,omitempty"`
	GaveUp bool   `json:"gave_up,omitempty"` // an operator has closed the list of some restore, though it had a gap
	// Lapsed says that the backup's floors cannot show all that it lacks. It has come from another cluster, or it is a copy
	// of a store that had been restored, and whose floors had risen with its list still open.
	Lapsed bool  `json:"lapsed,omitempty"`
	Doubt  Doubt `json:"doubt,omitempty"` // empty if the store keeps no keys, or is served by an earlier release
}

// A Doubt says what becomes of a key that a restored store lacks, and that is not on its list.
type Doubt string

// The stages of a doubt. It may skip any, and never goes back.
const (
	Open   Doubt = "held"   // it may have been lost, so it does not commit
	Freed  Doubt = "freed"  // on an operator's word it commits, unless another service has a copy
	Listed Doubt = "listed" // the list has every key that was lost, so it is free
	Over   Doubt = "over"   // every key that was lost would have expired, and the list's are free too
)

// FreedKeys names the floor, with a service's name after it, that has the latest restore whose doubt is [Freed].
const FreedKeys = "the latest restore whose keys are freed, of "

// An Answer is a service's.
type Answer struct {
	Restore   Restore   `json:"restore"`
	KeepsList bool      `json:"keeps_list,omitempty"`
	Findings  []Finding `json:"findings,omitempty"`
	Floors    []uint32  `json:"floors,omitempty"`
	Parts     []Part    `json:"parts,omitempty"`
	Key       *Key      `json:"key,omitempty"`
}

// A Key is what one store knows of an idempotency key.
type Key struct {
	Committed bool     `json:"committed,omitempty"`
	ID        api.ID   `json:"id,omitzero"` // unless the record is at another shard
	Client    string   `json:"client,omitempty"`
	Services  []string `json:"services,omitempty"`

	Elsewhere bool `json:"elsewhere,omitempty"` // it is a shard, and does not own the key
	Reserved  bool `json:"reserved,omitempty"`  // a try has it now

	Restored []string   `json:"restored,omitempty"` // it is free, but these stores may have lost it
	Emptied  bool       `json:"emptied,omitempty"`  // see [steps.Doubt]
	Fate     steps.Fate `json:"fate,omitempty"`     // with FindCopyOf, but for an earlier release
}
