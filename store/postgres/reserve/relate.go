package reserve

import "slices"

// A reference leads to a table in which rows are claimed. Each of its values has the name of that table's column.
type reference struct {
	Claim  *effect
	Values []value
}

// A parent is a table of [Rows] that a foreign key leads to. From has values of the row that refers, and To those of the parent's.
type parent struct {
	Insert   *effect
	From, To []value
}

// relate works out how the effects of different parts could get in each other's way.
func relate(all []*effect) {
	for i, e := range all {
		for _, later := range all[i+1:] {
			if e.reserves() && later.reserves() {
				e.Later = append(e.Later, later)
			}
		}
		for _, earlier := range all[:i] {
			if earlier.Custom != nil || earlier.Kind == "claim" || earlier.Kind == "take" {
				e.Earlier = append(e.Earlier, earlier)
			}
		}
		if e.table == nil {
			continue
		}
		for _, other := range all {
			if other.Kind == "claim" || other.Kind == "insert" {
				e.relateTo(other)
			}
			if other != e && other.Kind == e.Kind && other.Scope() == e.Scope() && (e.Kind == "claim" || e.Kind == "take" && other.Column == e.Column) {
				e.Rivals = append(e.Rivals, other)
			}
		}
	}
	for _, e := range all {
		// A claimed row is in its table's indexes at once. It needs locks only against rows that are not yet.
		if e.Kind == "claim" && !e.Contested {
			e.Locks = nil
		}
	}
}

// relateTo keeps a part from depending on a row that another part adds, and may yet take away or never insert.
func (e *effect) relateTo(adder *effect) {
	sameTable := e.table.root == adder.table.root
	if e.Kind == "take" {
		if sameTable && adder.Kind == "claim" {
			e.References = append(e.References, reference{adder, e.Key})
		}
		return
	}
	if sameTable && (e.Kind == "insert" || adder.Kind == "insert") {
		// Two rows that give different columns of a key have different locks, and may still be equal in it.
		e.Contested, e.LockedAgainst = true, e.LockedAgainst+adder.Name
		e.Doubtful = e.Doubtful || e.Kind == "claim" && e.table.rewrites || !slices.EqualFunc(e.Locks, adder.Locks, sameColumns)
	}
	if adder.Kind == "claim" || e.Kind == "insert" {
		e.Adders = append(e.Adders, adder)
	}
	for _, key := range e.table.foreign {
		if key.Table != adder.table.root {
			continue
		}
		r, p := reference{Claim: adder}, parent{Insert: adder}
		for n := range key.From {
			from, given := e.valueOf(key.From[n])
			if !given {
				continue
			}
			r.Values = append(r.Values, value{Column: identifier(key.To[n]), Stored: from.Stored})
			if to, given := adder.valueOf(key.To[n]); given {
				p.From, p.To = append(p.From, from), append(p.To, to)
			}
		}
		switch {
		case adder.Kind == "insert" && e.Kind == "claim": // rows are claimed before any is tried
		case e.table.rewrites || key.Unusual:
			e.loose = append(e.loose, key.Name)
		case slices.ContainsFunc(key.From, e.leavesNull):
		case adder.Kind == "claim" && len(r.Values) > 0:
			e.References = append(e.References, r)
		case adder.Kind == "insert" && len(p.From) > 0 && !adder.table.rewrites:
			e.Parents = append(e.Parents, p)
		default:
			e.loose = append(e.loose, key.Name)
		}
	}
}

// leavesNull reports whether a column gets neither a value nor a default.
func (e *effect) leavesNull(name string) bool {
	_, given := e.valueOf(name)
	return !given && slices.ContainsFunc(e.table.columns, func(c column) bool { return c.name == name && !c.filled })
}

func sameColumns(a, b []value) bool {
	return slices.EqualFunc(a, b, func(a, b value) bool { return a.Column == b.Column })
}

func (e *effect) valueOf(name string) (_ value, given bool) {
	if i := slices.IndexFunc(e.params, func(c column) bool { return c.name == name }); i >= 0 {
		return e.Values[i], true
	}
	return value{}, false
}
