package sim

import (
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
)

// A forgery begins as a message that was overheard. Some of its fields are then replaced, by
// invented values or by those of other messages. That goes by reflection, so a message or a field
// that is added to the protocol is forged too.

// overheard is the latest few messages of each kind from each role.
type overheard []*sample

type sample struct {
	role   protocol.Role
	kind   reflect.Type
	heard  int
	latest []protocol.Message
}

// note returns how many of that kind have been heard.
func (o *overheard) note(role protocol.Role, m protocol.Message) int {
	const kept = 8
	kind := reflect.TypeOf(m)
	i := slices.IndexFunc(*o, func(s *sample) bool { return s.role == role && s.kind == kind })
	if i < 0 {
		i, *o = len(*o), append(*o, &sample{role: role, kind: kind})
	}
	s := (*o)[i]
	s.latest = append(s.latest[max(0, len(s.latest)-kept+1):], m)
	s.heard++
	return s.heard
}

// draw returns a message from a role, or from any if that is 0. It is nil if there is none yet.
func (o overheard) draw(d dice, role protocol.Role) protocol.Message {
	for _, s := range shuffled(d, o) {
		if role == 0 || s.role == role {
			return pick(d, s.latest...)
		}
	}
	return nil
}

// forge returns a well-formed message, or nil. If it answers a question, it borrows much from that.
func (h *hostile) forge(question protocol.Message) protocol.Message {
	w := h.w
	original := w.overheard.draw(w.dice, pick(w.dice, h.role, h.role, h.role, h.role, 0))
	if original == nil {
		return nil
	}
	if question == nil && w.chance(0.2) {
		question = h.inventTransaction(w.overheard.draw(w.dice, protocol.RoleAcceptor))
		if m, ok := question.(protocol.Submit); ok {
			original = pick[protocol.Message](w.dice, original, m, protocol.Ask{ID: m.ID, Roster: m.Roster()})
			question = protocol.Prepare{ID: m.ID, Roster: m.Roster()}
		}
	}
	forged := reflect.New(reflect.TypeOf(original)).Elem()
	forged.Set(reflect.ValueOf(original))
	h.alter(forged, question, pick(w.dice, 0, 0.1, 0.3, 0.8))
	if m := forged.Interface().(protocol.Message); wellFormed(m) || w.chance(0.01) {
		return m
	}
	return nil
}

// inventTransaction makes one whose id is true, in an epoch that another message names or in one
// that does not exist. It may have services that the credential does not cover.
func (h *hostile) inventTransaction(source protocol.Message) protocol.Message {
	w := h.w
	epoch, ok := h.borrow(reflect.TypeFor[protocol.Epoch](), source)
	if !ok {
		return nil
	}
	named := reflect.New(epoch.Type()).Elem()
	named.Set(epoch)
	h.alter(named, nil, pick(w.dice, 0, 0, 0.5))
	services := pick(w.dice, h.services, shuffled(w.dice, w.services)[:1+w.rand.IntN(len(w.services))])
	t := w.mint(named.Interface().(protocol.Epoch), services)
	t.hostile = true
	return t.Submit
}

// alter replaces a share of a value's parts. It copies whatever it changes, since the original is in use.
func (h *hostile) alter(v reflect.Value, question protocol.Message, share float64) {
	w := h.w
	if (v.Type().PkgPath() != "" || v.Kind() == reflect.String) && v.Type() != reflect.TypeOf(question) && w.chance(0.8) {
		if borrowed, ok := h.borrow(v.Type(), question); ok {
			v.Set(borrowed)
			return
		}
	}
	if w.chance(share / 2) {
		if borrowed, ok := h.borrow(v.Type(), w.overheard.draw(w.dice, 0)); ok {
			v.Set(borrowed)
			return
		}
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			h.alter(v.Field(i), question, share)
		}
	case reflect.Pointer:
		if !v.IsNil() || w.chance(share) {
			copied := reflect.New(v.Type().Elem())
			if !v.IsNil() {
				copied.Elem().Set(v.Elem())
			}
			h.alter(copied.Elem(), question, share)
			v.Set(copied)
		}
	case reflect.Slice:
		n := v.Len()
		if w.chance(share) {
			n = w.rand.IntN(n + 3)
		}
		copied := reflect.MakeSlice(v.Type(), n, n)
		reflect.Copy(copied, v)
		for i := range min(n, 8) {
			h.alter(copied.Index(i), question, share)
		}
		v.Set(copied)
	case reflect.String:
		if w.chance(max(share, 0.5)) {
			v.SetString(pick(w.dice, h.services[0], h.services[0], h.services[0], pick(w.dice, w.services...), "nobody"))
		}
	default:
		if w.chance(share) {
			h.invent(v)
		}
	}
}

func (h *hostile) invent(v reflect.Value) {
	d := h.w.dice
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.Array:
		_, _ = d.Read(v.Bytes())
	case v.CanInt():
		v.SetInt(pick(d, 0, -1, int64(time.Hour), int64(-time.Hour), math.MaxInt64, math.MinInt64))
	case v.CanUint():
		v.SetUint(pick(d, 0, v.Uint()+1, v.Uint()-1, d.rand.Uint64N(8), v.Uint()+d.rand.Uint64N(64), math.MaxUint64, d.rand.Uint64()))
	}
}

// borrow picks a value of a type from anywhere in a message.
func (h *hostile) borrow(kind reflect.Type, source protocol.Message) (reflect.Value, bool) {
	var found []reflect.Value
	var search func(reflect.Value)
	search = func(v reflect.Value) {
		switch {
		case !v.IsValid():
		case v.Type() == kind:
			found = append(found, v)
		case v.Kind() == reflect.Pointer:
			search(v.Elem())
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				search(v.Field(i))
			}
		case v.Kind() == reflect.Slice && v.Len() > 0:
			search(v.Index(h.w.rand.IntN(v.Len())))
		}
	}
	if search(reflect.ValueOf(source)); len(found) == 0 {
		return reflect.Value{}, false
	}
	return pick(h.w.dice, found...), true
}

// wellFormed reports whether a message can be read. One that cannot costs its sender the session.
func wellFormed(m protocol.Message) bool {
	var (
		e wire.Encoder
		d wire.Decoder
	)
	e.Add(m)
	return d.Decode(e.Finish(nil), func(protocol.Message) {}) == nil
}
