// Package brokers holds the publishers for package outbox: natspub and kafkapub. It is a module of its
// own, so that Keelwright does not depend on any broker's client.
package brokers
