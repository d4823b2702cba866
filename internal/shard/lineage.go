// Safety: a mistake in this file can give a wrong answer.

package shard

import "slices"

// A move counts only if both of its ends name it alike. A restore can bring one end back from a past in which the slot
// was moved too, with other rows, and no count or clock tells the two moves apart. So both ends of a move record its
// random name, and that of the move before it. A shard's gift is safe if those links lead from it to the owner.

// follows reports whether the entry comes of the move that another records, or of the next move after that one.
func (e Entry) follows(given Entry) bool {
	is := func(got uint64) bool { return sameName(got, given.Generation) && !Later(given.Generation, got) }
	unlinked := e.Previous == 0 && given.Previous == 0 // as earlier releases left them, with times for names
	replaced := Later(e.Generation, given.Generation) && (e.Owner != given.Owner || WasEmptied(e.Generation))
	// Only a restore can have taken a move from its heir. After one no time shows which move it had, so none counts.
	if unlinked && replaced && !e.Restored {
		return e.Generation&nameBits >= given.Generation&nameBits
	}
	return is(e.Generation) || is(e.Previous)
}

// isStranded reports whether a shard knows of a move that its heir does not, though the heir is not behind it. The
// heir of a shard that had the slot itself is the latest owner.
func isStranded(entries []Entry, shard int) bool {
	own := entries[shard]
	if !wasMoved(own.Generation) || int(own.Owner) >= len(entries) {
		return false
	}
	heir := entries[own.Owner]
	if int(own.Owner) == shard {
		heir = latestOf(entries)
	}
	return !Later(own.Generation, heir.Generation) && !heir.follows(own)
}

// leadsTo reports whether an unbroken chain of moves has taken a shard's rows to the latest owner.
func leadsTo(latest Entry, entries []Entry, shard int) bool {
	for e := entries[shard]; wasMoved(e.Generation) && !latest.follows(e); e = entries[e.Owner] {
		if heir := entries[e.Owner]; !Later(heir.Generation, e.Generation) || !heir.follows(e) {
			return false
		}
	}
	return true
}

// IsBroken reports whether some shard knows of a move that its heir does not. The slot must not move before a repair,
// or the move could replace the only record of that.
func IsBroken(entries []Entry) bool {
	return anyStranded(entries, -1) || slices.ContainsFunc(entries, func(e Entry) bool {
		return int(e.Owner) < len(entries) && Later(e.Generation, entries[e.Owner].Generation)
	})
}

// Broken returns the first slot for which [IsBroken] holds, or [None].
func (s Survey) Broken() Slot {
	entries := make([]Entry, len(s))
	for slot := Slot(1); slot <= Slots; slot++ {
		if IsBroken(s.entries(slot, entries)) {
			return slot
		}
	}
	return None
}

func anyStranded(entries []Entry, except int) bool {
	for shard := range entries {
		if shard != except && isStranded(entries, shard) {
			return true
		}
	}
	return false
}

// Orphan follows each slot that a shard has given away, and returns the first whose heir has no record of getting it.
// If the shard is in doubt it cannot know what it gave away, and is itself returned. table returns nil for a shard
// that does not answer.
func Orphan(giver int, table func(shard int) *Table) (_ Slot, heir int) {
	for slot := Slot(1); slot <= Slots; slot++ {
		heir, orphaned := Orphaned(giver, func(shard int) *Entry {
			if t := table(shard); t != nil {
				return &t.Entries[slot]
			}
			return nil
		})
		if orphaned {
			return slot, heir
		}
	}
	return None, 0
}

// Orphaned is [Orphan] for one slot.
func Orphaned(giver int, entry func(shard int) *Entry) (heir int, _ bool) {
	given := entry(giver)
	if given != nil && given.Doubt {
		return giver, true
	}
	for given != nil && given.Generation > 0 && !given.Phase.Owned() {
		got := entry(int(given.Owner))
		switch {
		case got == nil:
			return 0, false
		case !got.follows(*given):
			switching := got.Phase == Receiving && given.Phase == Leftover
			return int(given.Owner), !switching
		case !Later(got.Generation, given.Generation):
			return 0, false
		}
		given = got
	}
	return 0, false
}

// RemembersEveryMove reports whether each slot is served, and each move on its way there is still recorded by the shard
// that made it. A shard that has forgotten a part has then not passed its changes on, since it would have forgotten
// that later move too. An emptied slot may have rows from any past.
func RemembersEveryMove(entries []Entry) bool {
	latest := latestOf(entries)
	if !latest.serves() || WasEmptied(latest.Generation) {
		return false
	}
	for generation := latest.Generation; wasMoved(generation); {
		giver := slices.IndexFunc(entries, func(e Entry) bool { return e.Gave && e.Generation == generation })
		if giver < 0 || !Later(generation, entries[giver].Previous) {
			return false
		}
		generation = entries[giver].Previous
	}
	return true
}

// RemembersEveryMove is [RemembersEveryMove] for all the slots.
func (s Survey) RemembersEveryMove() bool {
	entries := make([]Entry, len(s))
	for slot := Slot(1); slot <= Slots; slot++ {
		if !RemembersEveryMove(s.entries(slot, entries)) {
			return false
		}
	}
	return true
}
