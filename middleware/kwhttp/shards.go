package kwhttp

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/keelwright/keelwright/internal/propagation"
)

// Shards is a base for [Transport] that sends each joined request whose context has [keelwright.By] to its shard's host and port.
// The first shard is number 0. If base is nil, [http.DefaultTransport] sends the requests. It is not needed
// if a proxy routes by the header keelwright-shard.
func Shards(host func(shard int) string, base http.RoundTripper) http.RoundTripper {
	return shards{host, cmp.Or(base, http.DefaultTransport)}
}

type shards struct {
	host func(int) string
	base http.RoundTripper
}

func (s shards) RoundTrip(r *http.Request) (*http.Response, error) {
	if shard, err := strconv.Atoi(r.Header.Get(propagation.ShardHeader)); err == nil {
		r = r.Clone(r.Context())
		r.URL.Host, r.Host = s.host(shard), ""
	}
	return s.base.RoundTrip(r)
}
