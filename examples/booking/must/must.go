// Package must ends a program that cannot start.
package must

import "log"

// Do exits if there is an error.
func Do(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Get returns a value, or exits if there is an error.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}
