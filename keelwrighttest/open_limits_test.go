package keelwrighttest_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestAPayloadOfTheLargestSizeCommits(t *testing.T) {
	for _, call := range []string{"Commit", "Exec"} {
		t.Run(call, func(t *testing.T) {
			if call == "Exec" {
				knownbug.Fails(t, "core-1003")
			}
			cluster := keelwrighttest.New(t)
			cluster.Serve(openVessel(t), "vessel")
			ops := []keelwright.Op{{Service: "vessel", Payload: make([]byte, keelwright.MaxPayloadBytes)}}
			_, err := cluster.Client().Commit(patiently(t), ops...)
			if err == nil && call == "Exec" {
				_, err = cluster.Client().Exec(patiently(t), ops)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// The steps are made at once, so that they fit in the lease on a busy machine too.
func TestAKeyUsesUpNoStepOfItsService(t *testing.T) {
	cluster := keelwrighttest.New(t)
	cluster.Serve(openVessel(t), "vessel")
	_, err := cluster.Client().Run(patiently(t), func(ctx context.Context) error {
		var calls sync.WaitGroup
		for range steps.MaxCalls {
			calls.Go(func() { _, _ = keelwright.Step(ctx, "vessel", nil) }) // a failure ends the try
		}
		calls.Wait()
		return nil
	}, keelwright.Key("vessel", "order-1"))
	if err != nil {
		t.Error(err)
	}
}

func TestAClosedClientDoesNotSayThatANewTransactionMayHaveCommitted(t *testing.T) {
	cluster := keelwrighttest.New(t)
	cluster.Serve(openVessel(t), "vessel")
	client := cluster.Dial(cluster.ClientProfile("desk"))
	client.Close()
	if _, err := client.Commit(patiently(t), keelwright.Op{Service: "vessel"}); errors.Is(err, keelwright.ErrUnknown) {
		t.Error(err)
	}
}

// A silentStore takes as long over a discard as a SQL store does whose server has fallen silent.
type silentStore struct{ *embedded.DB }

type silentWork struct{ keelwright.Work }

func (s silentStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	work, err := s.DB.Begin(ctx, service, info)
	if info.Client != "desk" {
		return work, err
	}
	return silentWork{work}, err
}

func (w silentWork) Discard() {
	time.Sleep(10 * time.Second)
	w.Work.Discard()
}

func TestAServiceStopsInTimeThoughItsStoreIsSilent(t *testing.T) {
	t.Parallel()
	cluster := keelwrighttest.New(t)
	stop := cluster.Serve(silentStore{openVessel(t)}, "vessel")
	_, _ = cluster.Dial(cluster.ClientProfile("desk")).Run(patiently(t), func(ctx context.Context) error {
		_, err := keelwright.Step(ctx, "vessel", nil)
		began := time.Now()
		if stop(); time.Since(began) > 7*time.Second {
			t.Errorf("stopping took %v", time.Since(began))
		}
		return errors.Join(err, errors.New("that is all"))
	})
}

// This has the audit's calls, without its packet loss and its SQL stores, and has yet to be seen to fail.
func TestEveryFailedRepeatOfACommittedKeyGetsItsCommit(t *testing.T) {
	knownbug.MayFail(t, "record-3201")
	cluster := keelwrighttest.New(t)
	cluster.Serve(openVessel(t), "vessel")
	client := cluster.Client()
	run := func(failure error) {
		result, err := client.Run(patiently(t), func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "vessel", nil)
			return errors.Join(err, failure)
		}, keelwright.Key("vessel", "order-1"))
		if err != nil || result.Repeated != (failure != nil) {
			t.Errorf("Run gave %+v and the error %v", result, err)
		}
	}
	run(nil)
	var repeats sync.WaitGroup
	for range 12 {
		repeats.Go(func() { run(errors.New("it gave up")) })
	}
	repeats.Wait()
}

// The guide to 9d016a19 had programs repeat a call for as long as its outcome is unknown.
func TestARetryLoopEndsThoughItsKeyWasUsedForAnotherRequest(t *testing.T) {
	t.Parallel()
	knownbug.Fails(t, "lang-2107")
	cluster := keelwrighttest.New(t)
	cluster.Serve(openVessel(t), "vessel")
	client := cluster.Client()
	for _, payload := range []string{"one slot", "two slots"} {
		err := keelwright.ErrUnknown
		for tries := 0; errors.Is(err, keelwright.ErrUnknown); tries++ {
			if tries == 10 {
				t.Fatalf("the request for %s still says: %v", payload, err)
			}
			_, err = client.Exec(t.Context(), []keelwright.Op{{Service: "vessel", Payload: []byte(payload)}}, keelwright.Key("vessel", "order"))
		}
	}
}
