package keelwrighttest_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// An outrunStore finds once that a joined call has begun the same work at another replica.
type outrunStore struct {
	*embedded.DB
	outrun atomic.Bool
}

func (s *outrunStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	if info.Client == "desk" && !s.outrun.Swap(true) {
		return nil, keelwright.ErrElsewhere
	}
	return s.DB.Begin(ctx, service, info)
}

func TestRunTriesAgainWhenAStepMissesTheReplicaOfAJoinedCall(t *testing.T) {
	cluster := keelwrighttest.New(t)
	cluster.Serve(&outrunStore{DB: openVessel(t)}, "vessel")
	_, err := cluster.Dial(cluster.ClientProfile("desk")).Run(patiently(t), func(ctx context.Context) error {
		_, err := keelwright.Step(ctx, "vessel", nil)
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
