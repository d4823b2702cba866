package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/loss"
	"github.com/keelwright/keelwright/internal/ops/lost"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/shard"
)

func lostCommand() *cobra.Command {
	var (
		flags   adminFlags
		settle  settlement
		without []string
	)
	cmd := &cobra.Command{
		Use:   "lost SERVICE",
		Short: "List the commits that a restored store lacks",
		Long: `Compare a restored store, or each of a service's shards, with the commits that the acceptors
keep. Run it as soon as the service is up again, since they keep each only for the retention.
The list is then saved in the store, and stays until each part has been repaired by the
application, or settled here. If the list may be incomplete, it says for which time and why.
That is so if the copy is older than the retention, for commits that acceptors of 0.1.0 saved or
whose group has retired, and for the last seconds while an acceptor of three or five is away.

The first run takes at least 20 seconds, and longer the older the copy is. Each entry has the
transaction's id, its time to within seconds, and its other services. It also has its client and
key, if its coordinator still knows them. In JSON, a key that is not UTF-8 is in key_base64.

A restored store takes no new idempotency key until its list is complete, and has the key of each
part. If it cannot be, --free-keys lets keys commit, though one that was lost may then commit twice.

The exit status is 0 only if no such part or time is left to repair or settle, and no key is held.`,
		Example: `  keelwright lost vessel --profile prod/admin.toml
  keelwright lost vessel --json | jq -r '.lost[].key'
  keelwright lost vessel --settle "$id"`,
		Args: oneArgument("the service's name"),
		RunE: flags.withOperator(func(cmd *cobra.Command, o *lost.Operator) error {
			if settle.as != "" && (settle.as != asMended && settle.as != asUndone || !settle.all && len(settle.ids) == 0) {
				return fmt.Errorf("--as takes %s or %s, and goes with --settle or --settle-all", asMended, asUndone)
			}
			o.Without = without
			stores, err := o.Stores(cmd.Flags().Arg(0))
			if err != nil {
				return err
			}
			var lists []*lost.List
			for _, store := range stores {
				l, err := o.List(cmd.Context(), store)
				if err != nil {
					return err
				}
				lists = append(lists, l)
			}
			if err := settle.apply(cmd.Context(), o, lists); err != nil {
				return err
			}
			report := newLostReport(lists)
			if !flags.asJSON {
				report.print(cmd.OutOrStdout(), lists)
			} else if err := printJSON(cmd.OutOrStdout(), report); err != nil {
				return err
			}
			if len(report.Lost)+len(report.Unknown) > 0 {
				return errors.New("the books are not whole yet: see docs/guides/restoring.md")
			} else if len(report.KeysHeld) > 0 {
				return errors.New("new idempotency keys are still held back: see docs/guides/restoring.md")
			}
			return nil
		}),
	}
	flags.register(cmd)
	cmd.Flags().Func("settle", "mark the part of this transaction `ID` as needing no repair; may be repeated", func(text string) error {
		id, err := keelwright.ParseID(text)
		settle.ids = append(settle.ids, id)
		return err
	})
	cmd.Flags().BoolVar(&settle.unknown, "settle-unknown", false, "say that you have dealt with the times for which the list may be incomplete")
	cmd.Flags().BoolVar(&settle.all, "settle-all", false, "settle those times, and every part that is left")
	cmd.Flags().StringVar(&settle.as, "as", "", "settle as `HOW`: mended, so that the transactions stand, or undone, which frees their keys if every service has lost them")
	cmd.Flags().BoolVar(&settle.freeKeys, "free-keys", false, "let new keys commit, though the list cannot show that they were not lost")
	registerWithout(cmd, &without)
	return cmd
}

func registerWithout(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringArrayVar(names, "without", nil, "leave out the service or shard of this `NAME`, which is gone for good; may be repeated")
}

// withOperator is like withClient, for a command that asks services too.
func (f *adminFlags) withOperator(run func(*cobra.Command, *lost.Operator) error) runE {
	return f.withClient(func(cmd *cobra.Command, client *admin.Client) error {
		o, err := lost.Connect(cmd.Context(), client)
		if err != nil {
			return err
		}
		defer o.Close()
		o.Progress = func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) }
		return run(cmd, o)
	})
}

// A settlement is an operator's word that some losses need no repair.
type settlement struct {
	ids          []keelwright.ID
	unknown, all bool
	as           string
	freeKeys     bool
}

const asMended, asUndone = "mended", "undone"

// chosen returns the parts of a list that it is about.
func (s settlement) chosen(l *lost.List) []loss.Part {
	return slices.DeleteFunc(slices.Clone(l.Parts), func(p loss.Part) bool { return !slices.Contains(s.ids, p.ID) && (!s.all || p.State != loss.Lost) })
}

func (s settlement) apply(ctx context.Context, o *lost.Operator, lists []*lost.List) (err error) {
	lacks := func(l *lost.List, id keelwright.ID) bool {
		return slices.ContainsFunc(l.Parts, func(p loss.Part) bool { return p.ID == id })
	}
	for _, id := range s.ids {
		if !slices.ContainsFunc(lists, func(l *lost.List) bool { return lacks(l, id) }) {
			return fmt.Errorf("%v is not on the list, so nothing was settled", id)
		}
	}
	for _, l := range lists {
		if s.as == asUndone {
			if err := o.Undo(ctx, l, s.chosen(l)); err != nil {
				return err
			}
		} else if s.as == "" && l.Kept {
			if id, may := o.MayBeUndone(ctx, l.Store, s.chosen(l)); may {
				return fmt.Errorf("nothing was settled, since every service has lost %v: give --as %s if their data has the work, or --as %s if its caller is to send it again", id, asMended, asUndone)
			}
		}
	}
	for _, l := range lists {
		if ids := slices.DeleteFunc(slices.Clone(s.ids), func(id keelwright.ID) bool { return !lacks(l, id) }); s.all {
			err = errors.Join(err, o.SettleAll(ctx, l))
		} else if len(ids) > 0 {
			err = errors.Join(err, o.Settle(ctx, l, ids))
		}
		if s.unknown && err == nil {
			err = o.SettleGaps(ctx, l)
		}
		if s.freeKeys && err == nil {
			if n := len(l.Keyed()); !l.Kept && n > 0 && l.Doubt == loss.Open {
				o.Progress(fmt.Sprintf("%s keeps no list, so the keys of %d of its parts can commit again unless another service has a copy.", l.Store, n))
			}
			err = o.FreeKeys(ctx, l)
		}
	}
	return err
}

type lostReport struct {
	Complete bool       `json:"complete"` // the stores lack nothing else
	Lost     []lostPart `json:"lost"`
	Unknown  []lostGap  `json:"unknown"`
	Repaired int        `json:"repaired"`
	Settled  int        `json:"settled"`
	Undone   int        `json:"undone"`
	KeysHeld []string   `json:"keys_held"` // the stores that take no new key
}

type lostPart struct {
	ID         keelwright.ID `json:"id"`
	Store      string        `json:"store"`
	Time       time.Time     `json:"time,omitzero"`
	Client     string        `json:"client,omitempty"`
	Others     []string      `json:"other_services"`
	Key        string        `json:"key,omitempty"`
	KeyBytes   []byte        `json:"key_base64,omitempty"` // only if JSON cannot hold the key as text
	KeyService string        `json:"key_service,omitempty"`
	RepairKey  string        `json:"repair_key"`
}

type lostGap struct {
	Store string `json:"store"`
	lost.Gap
}

func newLostReport(lists []*lost.List) lostReport {
	r := lostReport{Complete: true, Lost: []lostPart{}, Unknown: []lostGap{}, KeysHeld: []string{}}
	for _, l := range lists {
		for _, p := range l.Parts {
			switch p.State {
			case loss.WasRepaired:
				r.Repaired++
			case loss.WasSettled:
				r.Settled++
			case loss.WasUndone:
				r.Undone++
			default:
				others := slices.DeleteFunc(slices.Clone(p.Services), func(name string) bool { return name == l.Store })
				var binary []byte
				if !utf8.Valid(p.Key) {
					binary = p.Key
				}
				r.Lost = append(r.Lost, lostPart{p.ID, l.Store, p.Time, p.Client, others, string(p.Key), binary, shard.Service(p.KeyService), loss.RepairKey(p.ID)})
			}
		}
		for _, g := range l.Gaps {
			r.Unknown = append(r.Unknown, lostGap{l.Store, g})
		}
		if l.Doubt == loss.Open {
			r.KeysHeld = append(r.KeysHeld, l.Store)
		}
		r.Complete = r.Complete && len(l.Gaps) == 0 && !l.GaveUp
	}
	return r
}

func (r lostReport) print(w io.Writer, lists []*lost.List) {
	if len(r.Lost) > 0 {
		t := newTable(w)
		t.row("TRANSACTION", "STORE", "TIME (UTC)", "CLIENT", "OTHER SERVICES", "KEY")
		for _, p := range r.Lost {
			when := ""
			if !p.Time.IsZero() {
				when = p.Time.UTC().Format(time.DateTime)
			}
			t.row(p.ID, p.Store, when, printable.String(p.Client), printable.String(list(p.Others)), printable.String(p.Key))
		}
		t.Flush()
		fmt.Fprintln(w)
	}
	for _, l := range lists {
		if l.Restored.IsZero() {
			fmt.Fprintf(w, "%s has not been restored, and lacks nothing.\n", l.Store)
			continue
		}
		fmt.Fprintf(w, "%s was restored at %s UTC. Of its %d lost parts, %d are left to repair or settle.\n", l.Store, l.Restored.Format(time.DateTime), len(l.Parts), len(l.Left()))
		for _, g := range l.Gaps {
			fmt.Fprintf(w, "It may also lack commits %v.\n", g)
		}
		switch {
		case len(l.Gaps) > 0:
			fmt.Fprintln(w, "If running this again does not help, compare the services' data for that time, and then give --settle-unknown.")
		case l.GaveUp:
			fmt.Fprintln(w, "The list may be incomplete for some time, which an operator has settled.")
		default:
			fmt.Fprintln(w, "The list is complete.")
		}
		if l.Doubt == loss.Open {
			fmt.Fprintln(w, "It takes no new idempotency key, since its list may lack one that it has lost. Repair each part that has no client, and if that is not enough, give --free-keys.")
		} else if l.Doubt == loss.Freed {
			fmt.Fprintln(w, "Its keys have been freed, so one that it has lost, and that is on no list, commits again unless another service has a copy.")
		}
		if !l.Kept && !l.IsWhole() {
			fmt.Fprintln(w, "Its store cannot keep this list, so save it. Repair the data by hand, and then give --settle-all.")
		}
		if slices.ContainsFunc(l.Left(), func(p loss.Part) bool { return p.Client == shard.Mover || len(lists) > 1 && p.Client == "" }) {
			fmt.Fprintln(w, "Slots may have moved since the copy. Their changes may be at the new owner, and rows that came here are not listed: see what `keelwright shard repair` has said.")
		}
	}
}
