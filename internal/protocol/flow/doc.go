// Package flow has the limits, shares and timers that decide how much work is taken on, and when.
// A mistake here can delay or refuse a transaction, and can never change its outcome: the packages
// that decide outcomes may not import this one.
package flow
