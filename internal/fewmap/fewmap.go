// Package fewmap is a map for a path that runs with cold caches, and that usually holds very few entries.
//
// One use of Go's map follows half a dozen pointers, which takes a microsecond when each of them misses the cache.
// A [Map] keeps its first entries within itself, so they come with the struct that holds it.
// journal/a-cold-service.md has the measurements.
package fewmap

import (
	"iter"

	"github.com/keelwright/keelwright/internal/spare"
)

const few = 12

// A Map's zero value is empty and ready to use. It must not be copied.
type Map[K comparable, V any] struct {
	n       int
	spilled bool    // rest has entries; to ask it would be one more miss
	rest    map[K]V // has no key that first has
	first   [few]entry[K, V]
}

type entry[K, V any] struct {
	key   K
	value V
}

func (m *Map[K, V]) find(key K) *entry[K, V] {
	for i := range m.n {
		if m.first[i].key == key {
			return &m.first[i]
		}
	}
	return nil
}

// Len counts the entries.
func (m *Map[K, V]) Len() int {
	if m.spilled {
		return m.n + len(m.rest)
	}
	return m.n
}

// Get returns the key's value, or the zero value.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Lookup(key)
	return value
}

// Lookup also reports whether the key is there.
func (m *Map[K, V]) Lookup(key K) (value V, ok bool) {
	if e := m.find(key); e != nil {
		return e.value, true
	}
	if m.spilled {
		value, ok = m.rest[key]
	}
	return value, ok
}

// Set adds or replaces an entry.
func (m *Map[K, V]) Set(key K, value V) {
	if e := m.find(key); e != nil {
		e.value = value
	} else if m.n < few && !m.spilled {
		m.first[m.n] = entry[K, V]{key, value}
		m.n++
	} else if m.spilled = true; m.rest == nil {
		m.rest = map[K]V{key: value}
	} else {
		m.rest[key] = value
	}
}

// Delete removes the key's entry, if it has one.
func (m *Map[K, V]) Delete(key K) {
	if e := m.find(key); e != nil {
		m.n--
		*e, m.first[m.n] = m.first[m.n], entry[K, V]{}
	} else if m.spilled {
		delete(m.rest, key)
		m.spilled = len(m.rest) > 0
	}
}

// All yields the entries in no particular order. The map must not change meanwhile.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, e := range m.first[:m.n] {
			if !yield(e.key, e.value) {
				return
			}
		}
		for key, value := range m.rest {
			if !yield(key, value) {
				return
			}
		}
	}
}

// ListHot implements [spare.HotLister], with room for a few more entries.
func (m *Map[K, V]) ListHot(s *spare.HotSet) {
	spare.HotFields(s, m, &m.first[min(m.n+spare.Few, few-1)])
	if m.spilled {
		spare.HotMap(s, m.rest)
	}
}
