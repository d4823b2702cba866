package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

const (
	groupsPath     = "/v1/groups"
	maxChangeBytes = 1 << 20
)

// Groups is a [protocol.Layout] as the API writes it.
type Groups []Group

// A Group is one group of acceptors. Its keys pass between commands and acceptors of different releases, so none can be renamed.
type Group struct {
	ID        protocol.GroupID `json:"id"`
	Token     uint64           `json:"token,string"`
	Stage     protocol.Stage   `json:"stage"`          // "joining", "active", "retiring" or "retired"
	Successor protocol.GroupID `json:"heir,omitempty"` // who answers for it once it has retired
	Hosts     []Host           `json:"hosts"`
}

// A Host is the machine of one member.
type Host struct {
	Address    string `json:"address"`
	Zone       string `json:"zone,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
}

// GroupsOf is the inverse of [Groups.Layout].
func GroupsOf(layout protocol.Layout) (groups Groups) {
	for _, g := range layout.Groups {
		group := Group{ID: g.ID, Token: g.Token, Stage: g.Stage, Successor: g.Successor}
		for _, host := range g.Hosts {
			group.Hosts = append(group.Hosts, Host(host))
		}
		groups = append(groups, group)
	}
	return groups
}

// Layout converts the groups.
func (groups Groups) Layout() (layout protocol.Layout) {
	for _, g := range groups {
		group := protocol.Group{ID: g.ID, Token: g.Token, Stage: g.Stage, Successor: g.Successor}
		for _, host := range g.Hosts {
			group.Hosts = append(group.Hosts, protocol.Host(host))
		}
		layout.Groups = append(layout.Groups, group)
	}
	return layout
}

func routeGroups(mux *http.ServeMux, src Source) {
	mux.HandleFunc("GET "+groupsPath, func(w http.ResponseWriter, r *http.Request) {
		layout, err := src.Layout(r.Context())
		reply(w, GroupsOf(layout), err)
	})
	mux.HandleFunc("POST "+groupsPath, func(w http.ResponseWriter, r *http.Request) {
		var change Groups
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxChangeBytes)).Decode(&change); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		layout, err := src.Amend(r.Context(), change.Layout())
		reply(w, GroupsOf(layout), err)
	})
}

// Layout is all that the acceptors have told this client of the groups, except those since found to be revoked.
func (c *Client) Layout() protocol.Layout {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.layout
}

// SizeOf is how many acceptors a group has. Until one of them tells, a profile that lists only some may overstate that.
func (c *Client) SizeOf(g protocol.GroupID) int {
	return cmp.Or(c.Layout().Size(g), max(c.profile.GroupSize, len(config.InGroup(c.Acceptors(), g))))
}

// Majority is how many of a group's acceptors it takes to decide.
func (c *Client) Majority(g protocol.GroupID) int { return quorum.Majority(c.SizeOf(g)) }

// Slack is what each group that has not retired could lose now. An acceptor that has yet to make up for lost
// writes does not count, since it cannot speak for the transactions from before.
func (c *Client) Slack(answers []Answer[Status]) (all []config.Slack) {
	sound := map[uint16]bool{}
	for _, a := range answers {
		sound[a.Acceptor] = a.View != nil && a.View.Serving && !a.View.Recovering
	}
	layout := c.Layout()
	for _, g := range layout.Groups {
		if g.Stage != protocol.Retired {
			all = append(all, config.SlackOf(config.InGroup(config.Acceptors(nil, layout), g.ID), func(a config.Acceptor) bool { return sound[a.ID] }))
		}
	}
	return all
}

// Introduce tells the client of acceptors that the cluster may not know yet.
func (c *Client) Introduce(acceptors []config.Acceptor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range acceptors {
		if i := slices.IndexFunc(c.seeds, func(seed config.Acceptor) bool { return seed.ID == a.ID }); i < 0 {
			c.seeds = append(c.seeds, a)
		} else if a.Generation > c.seeds[i].Generation {
			c.seeds[i] = a
		}
	}
}

// Acceptors lists those that the client knows of, leaving out the groups that have retired.
func (c *Client) Acceptors() []config.Acceptor {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(config.Acceptors(c.seeds, c.layout), func(a config.Acceptor) bool { return c.layout.Retired(a.Group()) })
}

// Amend offers every acceptor a change, and returns the groups as each then has them on disk.
func (c *Client) Amend(ctx context.Context, change ...protocol.Group) []Answer[Groups] {
	body, _ := json.Marshal(GroupsOf(protocol.Layout{Groups: change})) // it has nothing that can fail
	return askAll[Groups](ctx, c, groupsPath, body)
}
