package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// Epochs says which epochs one acceptor knows of.
type Epochs struct {
	Joined    bool          `json:"joined"` // it has heard from enough peers to know of every series
	Retention time.Duration `json:"retention_ns"`
	Series    []Series      `json:"series"`
	// BeganEmpty says that all of its group's disks were once empty, as they are after all have been lost.
	BeganEmpty bool `json:"began_empty,omitempty"`
}

// A Series is a run of epochs.
type Series struct {
	ID      protocol.SeriesID `json:"id"`
	Used    uint32            `json:"used"`    // as far as it has heard, no id has been minted from this epoch on
	Expired uint32            `json:"expired"` // the retention has passed below this one
	// Lost says that some of its epochs will never close, since a majority of their disks were lost.
	Lost bool `json:"lost,omitempty"`
	// Dropped is the epochs whose lists have gone, and Named says that the service may have had a part in one of them.
	Dropped protocol.Ranges `json:"dropped,omitempty"`
	Named   bool            `json:"named,omitempty"`

	// An earlier release leaves out the rest.
	NamedBelow uint32 `json:"named_below,omitempty"` // the service had no part in a dropped epoch from this one on
	Reach      uint32 `json:"reach,omitempty"`       // no epoch from this one on exists yet
	Minting    bool   `json:"minting,omitempty"`     // this acceptor is minting in it, so it alone is sure of Used
}

// Commits is what one acceptor has kept of a service's commits in a range of epochs.
type Commits struct {
	Epochs []EpochCommits `json:"epochs"` // only those whose lists it has
}

// EpochCommits is that for one epoch.
type EpochCommits struct {
	Number  uint32    `json:"number"`
	Begun   time.Time `json:"begun,omitzero"`
	Closed  time.Time `json:"closed,omitzero"`
	Commits []Commit  `json:"commits,omitempty"`
	// Unknown has a bit for each commit of the list, which is set if the service may have had a part and the acceptor cannot say.
	Unknown []byte `json:"unknown,omitempty"`
}

// A Commit is one in which the service had a part. Only its coordinator knows the client and the key.
type Commit struct {
	ID         keelwright.ID `json:"id"`
	Services   []string      `json:"services"`
	Client     string        `json:"client,omitempty"`
	Key        []byte        `json:"key,omitempty"`
	KeyService string        `json:"key_service,omitempty"`
	Request    []byte        `json:"request,omitempty"` // the digest in the key's record
}

// EpochsPerRequest keeps a reply of [Commits] within its limit, even if the service has a part in every commit.
const EpochsPerRequest = 8

func routeCommits(mux *http.ServeMux, src Source) {
	mux.HandleFunc("GET /v1/epochs/{service}", func(w http.ResponseWriter, r *http.Request) {
		epochs, err := src.Epochs(r.Context(), r.PathValue("service"))
		reply(w, epochs, err)
	})
	mux.HandleFunc("GET /v1/commits/{service}/{series}/{from}", func(w http.ResponseWriter, r *http.Request) {
		series, err := strconv.ParseUint(r.PathValue("series"), 16, 64)
		from, err2 := strconv.ParseUint(r.PathValue("from"), 10, 30)
		if err != nil || err2 != nil {
			http.Error(w, "the path does not name an epoch", http.StatusBadRequest)
			return
		}
		commits, err := src.Commits(r.PathValue("service"), protocol.Epoch{Series: protocol.SeriesID(series), Number: uint32(from)})
		reply(w, commits, err)
	})
}

// Epochs asks every acceptor.
func (c *Client) Epochs(ctx context.Context, service string) []Answer[Epochs] {
	return askAll[Epochs](ctx, c, "/v1/epochs/"+url.PathEscape(service), nil)
}

// Commits asks one acceptor about [EpochsPerRequest] epochs.
func (c *Client) Commits(ctx context.Context, of Answer[Epochs], service string, from protocol.Epoch) (commits Commits, err error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	for _, a := range c.Acceptors() {
		if a.ID == of.Acceptor {
			_, err = c.request(ctx, a, fmt.Sprintf("/v1/commits/%s/%x/%d", url.PathEscape(service), uint64(from.Series), from.Number), nil, &commits)
			return commits, err
		}
	}
	return commits, fmt.Errorf("acceptor %d has left the cluster", of.Acceptor)
}
