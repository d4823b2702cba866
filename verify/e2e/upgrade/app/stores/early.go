//go:build early

package stores

import (
	"context"
	"errors"
)

func openReserve(context.Context, string, Report) (Store, error) {
	return nil, errors.New("this build has no reservation store")
}
