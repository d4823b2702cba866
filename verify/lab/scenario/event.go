package scenario

import (
	"iter"
	"time"
)

// An Action is what an event does.
type Action string

// The actions.
const (
	Kill        Action = "kill"
	PowerLoss   Action = "power-loss"
	Pause       Action = "pause"
	Wipe        Action = "wipe"
	Rollback    Action = "rollback"
	Corrupt     Action = "corrupt"
	SlowDisk    Action = "slow-disk"
	FullDisk    Action = "full-disk"
	Slow        Action = "slow"
	Clock       Action = "clock"
	Cut         Action = "cut"
	SetNetwork  Action = "network"
	SetLoad     Action = "load"
	Shift       Action = "shift"
	AddGroup    Action = "add-group"
	RemoveGroup Action = "remove-group"
	AddShard    Action = "add-shard"
)

// Kills reports whether the action ends its targets' processes.
func (a Action) Kills() bool { return a == Kill || a == PowerLoss || a.LosesDisk() }

// LosesDisk reports whether the action takes away data that had been synced.
func (a Action) LosesDisk() bool { return a == Wipe || a == Rollback || a == Corrupt }

// An Event is an [[event]] table. A nil field was not given.
type Event struct {
	At     Duration   `toml:"at" json:"at"`
	For    *Duration  `toml:"for,omitempty" json:"for,omitempty"`
	Every  *Duration  `toml:"every,omitempty" json:"every,omitempty"`
	Do     Action     `toml:"do" json:"do"`
	Target []Selector `toml:"target,omitempty" json:"target,omitempty"`
	From   []Selector `toml:"from,omitempty" json:"from,omitempty"`
	OneWay bool       `toml:"one_way,omitempty" json:"one_way,omitempty"`
	By     *Duration  `toml:"by,omitempty" json:"by,omitempty"`
	Age    *Duration  `toml:"age,omitempty" json:"age,omitempty"`
	NetworkChange
	LoadChange
}

// starts yields each time before the end at which the event happens.
func (e Event) starts(end Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for at := e.At.Duration; at < end.Duration && yield(at) && e.Every != nil; {
			at += e.Every.Duration
		}
	}
}

// A NetworkChange holds the keys of [Network] that an event sets.
type NetworkChange struct {
	Loss      *float64  `toml:"loss,omitempty" json:"loss,omitempty"`
	LossBurst *float64  `toml:"loss_burst,omitempty" json:"loss_burst,omitempty"`
	LossSlot  *Duration `toml:"loss_slot,omitempty" json:"loss_slot,omitempty"`
	Duplicate *float64  `toml:"duplicate,omitempty" json:"duplicate,omitempty"`
	Reorder   *float64  `toml:"reorder,omitempty" json:"reorder,omitempty"`
	Delay     *Duration `toml:"delay,omitempty" json:"delay,omitempty"`
	Jitter    *Duration `toml:"jitter,omitempty" json:"jitter,omitempty"`
	ZoneDelay *Duration `toml:"zone_delay,omitempty" json:"zone_delay,omitempty"`
	UDP       *bool     `toml:"udp,omitempty" json:"udp,omitempty"`
}

// With returns n after the change.
func (n Network) With(c NetworkChange) Network {
	assign(&n.Loss, c.Loss)
	assign(&n.LossBurst, c.LossBurst)
	assign(&n.LossSlot, c.LossSlot)
	assign(&n.Duplicate, c.Duplicate)
	assign(&n.Reorder, c.Reorder)
	assign(&n.Delay, c.Delay)
	assign(&n.Jitter, c.Jitter)
	assign(&n.ZoneDelay, c.ZoneDelay)
	assign(&n.UDP, c.UDP)
	return n
}

// A LoadChange holds the keys of [Load] that an event sets.
type LoadChange struct {
	Rate         *float64  `toml:"rate,omitempty" json:"rate,omitempty"`
	Arrivals     *string   `toml:"arrivals,omitempty" json:"arrivals,omitempty"`
	Participants *[]int    `toml:"participants,omitempty" json:"participants,omitempty"`
	ServiceSkew  *float64  `toml:"service_skew,omitempty" json:"service_skew,omitempty"`
	Keys         *int      `toml:"keys,omitempty" json:"keys,omitempty"`
	KeySkew      *float64  `toml:"key_skew,omitempty" json:"key_skew,omitempty"`
	Locking      *string   `toml:"locking,omitempty" json:"locking,omitempty"`
	PayloadBytes *int      `toml:"payload_bytes,omitempty" json:"payload_bytes,omitempty"`
	VoteNo       *float64  `toml:"vote_no,omitempty" json:"vote_no,omitempty"`
	Work         *Duration `toml:"work,omitempty" json:"work,omitempty"`
	Groups       *[]int    `toml:"groups,omitempty" json:"groups,omitempty"`
}

// With returns l after the change.
func (l Load) With(c LoadChange) Load {
	assign(&l.Rate, c.Rate)
	assign(&l.Arrivals, c.Arrivals)
	assign(&l.Participants, c.Participants)
	assign(&l.ServiceSkew, c.ServiceSkew)
	assign(&l.Keys, c.Keys)
	assign(&l.KeySkew, c.KeySkew)
	assign(&l.Locking, c.Locking)
	assign(&l.PayloadBytes, c.PayloadBytes)
	assign(&l.VoteNo, c.VoteNo)
	assign(&l.Work, c.Work)
	assign(&l.Groups, c.Groups)
	return l
}

func assign[T any](field, given *T) {
	if given != nil {
		*field = *given
	}
}
