package console

import (
	"net/http"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/printable"
)

// searchTimeout keeps the lists moving while an acceptor is silent. The page names those that were.
const searchTimeout = time.Second

// A listing is the transactions that match a filter.
type listing struct {
	InDoubt []inDoubt `json:"in_doubt"`
	More    bool      `json:"more"` // some in doubt were not searched
	admin.Recent
	Laps   [][]admin.Lap `json:"laps"` // of each of the newest
	Silent []uint16      `json:"silent,omitempty"`
}

type try struct {
	admin.Decided
	Laps []admin.Lap `json:"laps"`
}

func (c *Console) transactions(w http.ResponseWriter, r *http.Request) {
	f, err := admin.ParseFilter(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	found, answers := c.search(r.Context(), &f)
	latest := c.latest.Load()
	l := listing{InDoubt: []inDoubt{}, More: latest.more, Recent: found}
	for _, d := range l.Newest {
		l.Laps = append(l.Laps, d.Laps())
		c.shown.add(d.ID)
	}
	for _, a := range admin.Silent(answers) {
		l.Silent = append(l.Silent, a.Acceptor)
	}
	for _, p := range latest.inDoubt { // these have no outcome yet, so that filter does not hide them
		c.shown.add(p.ID)
		hasService := slices.Contains(p.Services, f.Service) || slices.Contains(p.Awaited, f.Service)
		if (f.Service == "" || hasService) && (f.Key == "" || p.Key == printable.String(f.Key)) {
			l.InDoubt = append(l.InDoubt, p)
		}
	}
	reply(w, l)
}

func (c *Console) transaction(w http.ResponseWriter, r *http.Request) {
	id, err := keelwright.ParseID(r.PathValue("id"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	c.describe(w, r, id, false)
}

// describe answers with all that is known of a transaction.
func (c *Console) describe(w http.ResponseWriter, r *http.Request, id keelwright.ID, byKey bool) {
	if id == (keelwright.ID{}) {
		http.Error(w, noID, http.StatusNotFound)
		return
	}
	recent := make(chan admin.Recent, 1) // side by side, so that a silent acceptor is waited for once
	go func() { recent <- admin.MergeRecent(c.client.Recent(r.Context(), admin.Filter{ID: id})) }()
	views := c.client.Transaction(r.Context(), id)
	found := (<-recent).Find(id)
	verdict := admin.Conclude(views).Explain(found)
	replyWithVerdict(w, id, verdict, views, found, byKey)
}

// replyWithVerdict takes the record of the transaction's try, which may be nil.
func replyWithVerdict(w http.ResponseWriter, id keelwright.ID, verdict admin.Verdict, views []admin.Answer[admin.Transaction], found *admin.Decided, byKey bool) {
	body := map[string]any{"outcome": verdict.Outcome, "cause": verdict.Cause, "service": verdict.Service, "summary": verdict.Summary(), "acceptors": views}
	if byKey && verdict.Outcome == keelwright.Aborted.String() { // failures are remembered for longer than commits
		body["summary"] = verdict.Summary() + " That is one try, and another with this key may have committed: ask `keelwright key`."
	}
	if id != (keelwright.ID{}) {
		body["id"] = id
	}
	if found != nil {
		body["try"] = try{*found, found.Laps()}
	}
	reply(w, body)
}
