// Package fewmap is a map for a path that runs with cold caches, and that usually holds very few entries.
//
// One use of Go's map follows half a dozen pointers, which takes a microsecond when each of them misses the cache.
// A [Map] keeps its first entries within itself, so they come with the struct that holds it.
// journal/a-cold-service.md has the measurements.
package fewmap

import "iter"

const few = 4

// A Map's zero value is empty and ready to use. It must not be copied.
type Map[K comparable, V any] struct {
	n     int
	rest  map[K]V // has no key that first has
	first [few]entry[K, V]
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
func (m *Map[K, V]) Len() int { return m.n + len(m.rest) }

// Get returns the key's value, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if e := m.find(key); e != nil {
		return e.value
	}
	if len(m.rest) > 0 {
		value = m.rest[key]
	}
	return value
}

// Set adds or replaces an entry.
func (m *Map[K, V]) Set(key K, value V) {
	if e := m.find(key); e != nil {
		e.value = value
	} else if m.n < few && len(m.rest) == 0 {
		m.first[m.n] = entry[K, V]{key, value}
		m.n++
	} else if m.rest == nil {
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
	} else {
		delete(m.rest, key)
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
