//go:build !linux

package config

func stampOf(string) (_ stamp, ok bool) { return stamp{}, false }

func isLocal(string) bool { return false }
