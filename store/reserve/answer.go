package reserve

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// An answer is what batch.sql says of an op. The zero value means that it succeeded in the usual way.
type answer struct {
	Is   string
	Part bytea
	Why  string // for a refusal

	Roster             bytea // for a held part
	Promised, Accepted string

	Parts []bytea // for the list
}

// The values of Is: a part's states, the ways in which a step is refused, and the list of held parts.
const (
	isHeld      = "held"
	isCommitted = "committed"
	isVetoed    = "vetoed"
	isForgotten = "forgotten"
	isAbsent    = "absent"

	isDeclined = "declined"
	isConflict = "conflict"

	isList = "list"
)

// err is the answer as an error, or nil for the usual success.
func (a answer) err() error {
	switch a.Is {
	case "":
		return nil
	case isVetoed:
		return keelwright.ErrVetoed
	case isForgotten:
		return keelwright.ErrForgotten
	case isDeclined:
		return keelwright.Decline("%s", a.Why)
	case isConflict:
		return fmt.Errorf("%w: %s", keelwright.ErrConflict, a.Why)
	}
	return fmt.Errorf("reserve: %s: %s", a.Is, a.Why)
}

// deliver gives each op its answer. A part may be refused for several reasons, and then one that is
// final outranks a conflict, which the client would retry in vain.
func deliver(encoded []byte, batch []*op) error {
	var answers []answer
	if err := json.Unmarshal(encoded, &answers); err != nil {
		return fmt.Errorf("reading the batch's answers: %w", err)
	}
	if len(answers) == 0 {
		return nil
	}
	var list answer
	byPart := make(map[keelwright.Part]answer, len(answers))
	for _, a := range answers {
		if a.Is == isList {
			list = a
		} else if part := sqlstore.Part(a.Part); byPart[part].Is == "" || byPart[part].Is == isConflict && a.Is != isConflict {
			byPart[part] = a
		}
	}
	for _, o := range batch {
		if o.answer = byPart[o.part]; o.kind == listOp {
			o.answer = list
		}
	}
	return nil
}

// bytea is bytes as PostgreSQL writes them in JSON.
type bytea []byte

func (b *bytea) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(strings.TrimPrefix(string(text), `\x`))
	return err
}
