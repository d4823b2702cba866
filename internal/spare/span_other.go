//go:build !((amd64 || arm64) && gc)

package spare

func prefetchSpan(_, _ uintptr) {}
