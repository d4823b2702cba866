// Package languages holds one test: bookings that each span services in Go, Java, TypeScript and
// Python stay all-or-nothing under load, while every process is killed in turn and then all at once.
//
// Each service keeps its rows in PostgreSQL, and is also a client. The three outside Go are their
// libraries' conformance applications, each with an agent, so a booking is written in the script
// language of internal/agent/conform/library/README.md. The one in Go uses the SDK directly. The test records every answer that
// a client gives, and at the end checks those against the rows.
//
// go test does not know that the result depends on sdk, so pass -count=1 after a change there.
package languages
