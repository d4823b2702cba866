//go:build (amd64 || arm64) && gc

package spare

//go:noescape
func prefetch(runs []uintptr)
