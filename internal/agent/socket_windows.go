package agent

// checkPrivate has nothing to check, since a socket on Windows has no mode. Its folder's access list guards it.
func checkPrivate(string) error { return nil }
