//go:build linux

package main

import (
	"testing"
	"time"
)

func TestNoRestoreExcusesAKeysSecondCommit(t *testing.T) {
	s := settings{Retention: time.Minute, Stores: map[string]string{"s": "embedded", "z": "embedded"}}
	name := "b"
	for s.booking(name).keyAt != "s" {
		name += "b"
	}
	const twice = "0 a0 joined; 10 c begun; 10.1 s asked; 10.2 s voted prepared; 10.3 c told committed;" +
		"14 d begun tx=t2; 14.1 s voted prepared tx=t2; 14.2 d told committed tx=t2;"
	for _, loss := range []string{
		"11 s store-lost since=9; 13 s admitted",
		"11 s store-lost since=9; 15 s admitted",
		"11 s store-lost since=9",
		"11 s store-lost since=10.5; 13 s admitted",
		"11 z store-lost since=9; 13 z admitted",
	} {
		events := parse(t, twice+loss)
		for i := range events {
			events[i].Booking = name
		}
		broken := false
		for _, v := range check(events, s).violations {
			broken = broken || v.promise == oneCommit
		}
		if !broken {
			t.Errorf("%s: a second commit passes", loss)
		}
	}
}

func TestNoLostCommitAllowsASecondStop(t *testing.T) {
	const lost = "0 a0 joined; 10 c begun; 10.1 s asked; 10.2 s voted prepared; 11 s store-lost since=9; 12 s turned-away; 12 s admitted;"
	for rest, want := range map[string]string{
		"13 c told committed; 14 s turned-away text=t1":   needsNoOperator,
		"13 c told committed; 14 s turned-away text=t2":   needsNoOperator,
		"13 c told aborted; 14 s turned-away text=t1":     needsNoOperator,
		"11.5 c told committed; 14 s turned-away text=t1": needsNoOperator,
	} {
		expectViolations(t, parse(t, lost+rest), settings{Retention: time.Minute}, want)
	}
}
