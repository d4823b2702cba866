// Package bookings is the desk's database code, which sqlc generates. Both versions of the desk use it.
package bookings

//go:generate sqlc generate
