package hold

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright"
)

// ErrExpired means that a hold will never be confirmed, so the customer's payment must be given back.
var ErrExpired = errors.New("the hold has expired")

// A Desk holds a slot on a vessel together with a place in a yard. It keeps nothing, so any desk can finish another's hold.
type Desk struct{ Client *keelwright.Client }

// Hold takes both for a time, or neither. After [keelwright.ErrUnknown], call it again.
func (d Desk) Hold(ctx context.Context, ref, sailing, block string, length time.Duration) error {
	until := time.Now().Add(length)
	ops := []keelwright.Op{op("vessel", order{"hold", ref, sailing, until}), op("yard", order{"hold", ref, block, until})}
	// A retry has a later time in its payloads, so the fingerprint says what makes it the same request.
	request := keelwright.Fingerprint(fmt.Appendf(nil, "%q %q", sailing, block))
	_, err := d.Client.Exec(ctx, ops, keelwright.Key("vessel", "hold "+ref), request, keelwright.ReadYourWrites())
	return err
}

// Confirm follows the payment. After any error but [ErrExpired], call it again.
func (d Desk) Confirm(ctx context.Context, ref string) error {
	_, err := d.Client.Exec(ctx, everywhere("confirm", ref), keelwright.Key("vessel", "confirm "+ref))
	if declined(err) {
		return ErrExpired
	}
	return err
}

// Sweep ends the holds that are due, by the vessel's database. Call it every few seconds, from any number of processes.
func (d Desk) Sweep(ctx context.Context, vessel *sql.DB) error {
	rows, err := vessel.QueryContext(ctx, `SELECT ref FROM holds WHERE state = 'held' AND until <= now() ORDER BY until LIMIT 1000`)
	if err != nil {
		return err
	}
	defer rows.Close()
	var failures error
	for rows.Next() {
		var ref string
		if err := rows.Scan(&ref); err != nil {
			return err
		}
		if _, err := d.Client.Commit(ctx, everywhere("expire", ref)...); !declined(err) { // as when another sweep came first
			failures = errors.Join(failures, err)
		}
	}
	return errors.Join(failures, rows.Err())
}

func declined(err error) bool {
	aborted, ok := errors.AsType[*keelwright.AbortedError](err)
	return ok && aborted.Cause == keelwright.CauseDeclined
}

func everywhere(do, ref string) []keelwright.Op {
	return []keelwright.Op{op("vessel", order{Do: do, Ref: ref}), op("yard", order{Do: do, Ref: ref})}
}

func op(service string, o order) keelwright.Op {
	payload, _ := json.Marshal(o) // which cannot fail
	return keelwright.Op{Service: service, Payload: payload}
}
