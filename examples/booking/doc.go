// Package booking is one application of three services, twice: before it adopts Keelwright, and after.
// Its tests run both. See README.md.
package booking
