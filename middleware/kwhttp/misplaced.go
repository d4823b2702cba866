package kwhttp

import (
	"fmt"
	"strings"

	"github.com/keelwright/keelwright/internal/callers"
)

// checkNotMiddleware is called as a transaction is used. It returns an error if the function of [Join] got there through
// a further handler, since middleware between the two could hide that this has stopped halfway.
func checkNotMiddleware() error {
	var next string
	for name := range callers.Functions() {
		if strings.HasSuffix(name, "/kwhttp.Join") { // a goroutine that was started since, as by http.TimeoutHandler, has none
			break
		} else if strings.HasSuffix(name, "/kwhttp.(*handler).ServeHTTP") || name == "net/http.serverHandler.ServeHTTP" {
			return nil // it is another request's, which has been given the context
		} else if passesRequestOn(name) {
			next = name
		}
	}
	if next == "" {
		return nil
	}
	return fmt.Errorf("kwhttp.Join was called in middleware, which could hide that its handler has stopped halfway: "+
		"call it in the handler itself, and not around %s", next)
}

func passesRequestOn(function string) bool {
	return strings.HasSuffix(function, ".ServeHTTP") && !strings.HasPrefix(function, "net/http/httputil.") || // a reverse proxy is a client
		strings.HasSuffix(function, "/gin.(*Context).Next") || strings.Contains(function, ".(*Echo).add.")
}
