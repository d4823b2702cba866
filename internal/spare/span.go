//go:build (amd64 || arm64) && gc

package spare

func prefetchSpan(from, to uintptr)
